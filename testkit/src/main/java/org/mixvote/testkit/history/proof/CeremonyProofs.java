package org.mixvote.testkit.history.proof;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.util.BigIntegers;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Bytes;
import org.mixvote.testkit.history.format.Entry;
import org.mixvote.testkit.history.format.Fields;
import org.mixvote.testkit.history.format.Group;
import org.mixvote.testkit.history.format.Trustee;

/**
 * Verifies the deals, complaints and verifiable shares of the key ceremony. A malformed field
 * throws, as in {@link Fields}.
 */
public record CeremonyProofs(Archive archive, List<Entry> dealEntries) {
  private static final int SHARE_ROUND_COUNT = 128;
  private static final int SCALAR_SIZE = 32;

  private record Deal(
      List<ECPoint> commitments, ECPoint ephemeralKey, List<BigInteger> encryptedShares) {
    static Deal decode(Fields body) {
      return new Deal(
          body.readPoints(body.readInteger(4)),
          body.readPoint(),
          body.readElements(body.readInteger(4), Fields::readScalar));
    }
  }

  public boolean isValidDeal(Entry entry) {
    Trustee dealer = entry.getAuthor();
    Fields body = entry.openBody();
    Deal deal = Deal.decode(body);
    byte[] statement = readStatement(entry);
    JsonNode committee = archive.manifest.required(dealer.role() + "_committee");
    return deal.commitments().size() == committee.required("threshold").asInt()
        && deal.encryptedShares().size() == committee.required("size").asInt()
        && !deal.commitments().getFirst().isInfinity()
        && !deal.ephemeralKey().isInfinity()
        && SigmaProofs.verifySchnorr(
            computeHash("constant-term", dealer, statement), deal.commitments().getFirst(), body)
        && SigmaProofs.verifySchnorr(
            computeHash("ephemeral-key", dealer, statement), deal.ephemeralKey(), body);
  }

  /**
   * Tells whether {@code complaint} proves that an earlier deal gave its author an invalid share.
   */
  public boolean isValidComplaint(Entry complaint) {
    Fields body = complaint.openBody();
    Trustee dealer = new Trustee(complaint.getAuthor().role(), body.readInteger(2));
    return dealEntries.stream()
        .filter(entry -> entry.getAuthor().equals(dealer) && entry.index() < complaint.index())
        .findFirst()
        .filter(entry -> provesInvalidShare(entry, complaint.getAuthor(), body))
        .isPresent();
  }

  /** Tells whether the recomputed commitments of a verifiable share hash to its challenge. */
  public boolean isValidShareProof(Entry share) {
    Trustee dealer = share.getAuthor();
    byte[] statement = share.openBody().readBytes(2 + Group.POINT_SIZE);
    Fields body = share.openBody();
    ECPoint recipientKey = readEncryptionKey(new Trustee(dealer.role(), body.readInteger(2)));
    ECPoint sharePoint = body.readPoint();
    byte[] challenge = body.readBytes(32);
    byte[][] commitments = new byte[SHARE_ROUND_COUNT][];
    for (int index = 0; index < SHARE_ROUND_COUNT; index++) {
      BigInteger value = body.readScalar();
      BigInteger secret = body.readScalar();
      ECPoint ephemeralKey = Group.GENERATOR.multiply(secret);
      byte[] mask =
          computeHash(
              "verifiable-share-mask",
              dealer,
              statement,
              Group.encodePoints(List.of(ephemeralKey, recipientKey.multiply(secret))));
      byte[] opened = encodeCiphertext(ephemeralKey, value.add(Group.reduceHash(mask)));
      byte[] unopened = encodeCiphertext(body.readPoint(), body.readScalar());
      ECPoint valuePoint = Group.GENERATOR.multiply(value);
      commitments[index] =
          (challenge[index / 8] & (0x80 >> (index % 8))) == 0
              ? Bytes.concatenate(Group.encodePoints(List.of(valuePoint)), opened, unopened)
              : Bytes.concatenate(
                  Group.encodePoints(List.of(valuePoint.subtract(sharePoint))), unopened, opened);
    }
    return Arrays.equals(
        challenge,
        computeHash("verifiable-share", dealer, statement, Bytes.concatenate(commitments)));
  }

  private static byte[] encodeCiphertext(ECPoint ephemeralKey, BigInteger maskedValue) {
    return Bytes.concatenate(
        Group.encodePoints(List.of(ephemeralKey)),
        BigIntegers.asUnsignedByteArray(SCALAR_SIZE, maskedValue.mod(Group.ORDER)));
  }

  private boolean provesInvalidShare(Entry dealEntry, Trustee member, Fields complaint) {
    Trustee dealer = dealEntry.getAuthor();
    Deal deal = Deal.decode(dealEntry.openBody());
    byte[] memberIndex = Bytes.encodeShort(member.index());
    ECPoint sharedKey = complaint.readPoint();
    byte[] context = computeHash("complaint", dealer, memberIndex, readStatement(dealEntry));
    byte[] mask =
        computeHash(
            "share-mask",
            dealer,
            memberIndex,
            Group.encodePoints(List.of(deal.ephemeralKey(), sharedKey)));
    BigInteger share =
        deal.encryptedShares()
            .get(member.index())
            .subtract(Group.reduceHash(mask))
            .mod(Group.ORDER);
    return SigmaProofs.verifyChaumPedersen(
            context, readEncryptionKey(member), deal.ephemeralKey(), sharedKey, complaint)
        && !Group.GENERATOR
            .multiply(share)
            .equals(Group.evaluateCommitments(deal.commitments(), member.index()));
  }

  private ECPoint readEncryptionKey(Trustee member) {
    JsonNode identity = archive.manifest.required(member.role() + "s").required(member.index());
    return new Fields(Bytes.fromHex(identity.required("encryption_key").asText())).readPoint();
  }

  /** Returns the body of a deal without its two proofs. */
  private static byte[] readStatement(Entry deal) {
    Fields body = deal.openBody();
    return body.readBytes(
        body.countRemainingBytes() - 2 * SigmaProofs.SCHNORR_SIZE - Entry.TRAILER_SIZE);
  }

  private byte[] computeHash(String purpose, Trustee dealer, byte[]... parts) {
    return Bytes.computeHash(
        Bytes.encodeLabel("dkg/" + purpose),
        archive.electionId,
        Bytes.encodeString(dealer.role()),
        Bytes.encodeShort(dealer.index()),
        Bytes.concatenate(parts));
  }
}
