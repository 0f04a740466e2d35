package org.mixvote.crypto.dkg;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.schnorr.Challenge;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;

/**
 * One share, encrypted so that anyone can check that its recipient can decrypt it.
 *
 * <p>This is a cut-and-choose proof. Each round encrypts a nonce and the nonce plus the share, and
 * one bit of the challenge opens one of the two. If both are valid in any round, the recipient gets
 * their difference. Otherwise the dealer has predicted all 128 bits.
 *
 * @param memberIndex the recipient
 * @param sharePoint the share times G
 * @param challenge the hash of the statement, and of each round's nonce times G and ciphertexts
 */
public record VerifiableShare(
    int memberIndex, Point sharePoint, Hash challenge, List<Round> rounds) {
  private static final int ROUND_COUNT = 128;

  /** A scalar plus a mask that derives from the Diffie-Hellman key of {@code ephemeralKey}. */
  public record Ciphertext(Point ephemeralKey, Scalar maskedValue) {
    private void encode(ByteWriter writer) {
      ephemeralKey.encode(writer);
      maskedValue.encode(writer);
    }
  }

  /** The plaintext and the randomness of a {@link Ciphertext}. */
  public record Opening(Scalar value, Scalar ephemeralSecret) {}

  /** The challenge bit selects the {@code opening}: 0 for the nonce, 1 for the nonce plus share. */
  public record Round(Opening opening, Ciphertext unopened) {}

  private record Statement(
      DkgParameters parameters, int dealerIndex, int memberIndex, Point sharePoint) {
    ByteWriter startTranscript(String purpose) {
      ByteWriter writer = parameters.startTranscript(purpose, dealerIndex).writeUint16(memberIndex);
      sharePoint.encode(writer);
      return writer;
    }

    Ciphertext encryptValue(Opening opening) {
      Point ephemeralKey = Point.multiplyGenerator(opening.ephemeralSecret());
      Point sharedKey =
          parameters.encryptionKeys().get(memberIndex).multiply(opening.ephemeralSecret());
      return new Ciphertext(ephemeralKey, opening.value().add(deriveMask(ephemeralKey, sharedKey)));
    }

    Scalar deriveMask(Point ephemeralKey, Point sharedKey) {
      return Challenge.compute(
          startTranscript("verifiable-share-mask")
              .writeBytes(ephemeralKey.toBytes())
              .writeBytes(sharedKey.toBytes()));
    }

    Hash computeChallenge(List<RoundCommitment> commitments) {
      ByteWriter writer = startTranscript("verifiable-share");
      for (RoundCommitment commitment : commitments) {
        commitment.noncePoint().encode(writer);
        commitment.ciphertexts().forEach(ciphertext -> ciphertext.encode(writer));
      }
      return writer.toHash();
    }
  }

  /** The {@code ciphertexts} are by the challenge bit that opens them. */
  private record RoundCommitment(Point noncePoint, List<Ciphertext> ciphertexts) {}

  public VerifiableShare {
    if (rounds.size() != ROUND_COUNT) {
      throw new IllegalArgumentException(
          "round count is %s, expected %s".formatted(rounds.size(), ROUND_COUNT));
    }
    rounds = List.copyOf(rounds);
  }

  /** Encrypts {@code share}. Every secret derives from {@code seed} and the whole statement. */
  public static VerifiableShare create(
      DkgParameters parameters, int dealerIndex, int memberIndex, Scalar share, SecretSeed seed) {
    Statement statement =
        new Statement(parameters, dealerIndex, memberIndex, Point.multiplyGenerator(share));
    SecretSeed proofSeed =
        seed.deriveSeed(
            "dkg/verifiable-share", statement.startTranscript("verifiable-share").toBytes());
    List<List<Opening>> openings =
        IntStream.range(0, ROUND_COUNT)
            .mapToObj(index -> deriveOpenings(proofSeed, index, share))
            .toList();
    List<RoundCommitment> commitments =
        openings.stream()
            .map(
                pair ->
                    new RoundCommitment(
                        Point.multiplyGenerator(pair.getFirst().value()),
                        pair.stream().map(statement::encryptValue).toList()))
            .toList();
    Hash challenge = statement.computeChallenge(commitments);
    List<Round> rounds =
        IntStream.range(0, ROUND_COUNT)
            .mapToObj(
                index -> {
                  int bit = getBit(challenge, index);
                  return new Round(
                      openings.get(index).get(bit),
                      commitments.get(index).ciphertexts().get(1 - bit));
                })
            .toList();
    return new VerifiableShare(memberIndex, statement.sharePoint(), challenge, rounds);
  }

  /**
   * Returns normally only if the recipient can decrypt the discrete logarithm of the share point.
   */
  public void verify(DkgParameters parameters, int dealerIndex) {
    if (memberIndex >= parameters.getMemberCount()) {
      throw new VerificationException(
          "dkg.share_recipient",
          "there is no %s %s".formatted(parameters.committeeName(), memberIndex));
    }
    Statement statement = new Statement(parameters, dealerIndex, memberIndex, sharePoint);
    List<RoundCommitment> commitments =
        IntStream.range(0, ROUND_COUNT)
            .mapToObj(index -> recomputeCommitment(statement, index))
            .toList();
    if (!statement.computeChallenge(commitments).equals(challenge)) {
      throw new VerificationException(
          "dkg.share_encryption",
          "dealer %s does not prove that %s %s can decrypt its share"
              .formatted(dealerIndex, parameters.committeeName(), memberIndex));
    }
  }

  /** Tells whether the share point is the one that the commitments of {@code deal} imply. */
  public boolean matchesDeal(Deal deal) {
    return sharePoint.equals(Polynomials.evaluateCommitments(deal.commitments(), memberIndex));
  }

  public void encode(ByteWriter writer) {
    sharePoint.encode(writer.writeUint16(memberIndex));
    writer.writeHash(challenge);
    for (Round round : rounds) {
      round.opening().value().encode(writer);
      round.opening().ephemeralSecret().encode(writer);
      round.unopened().encode(writer);
    }
  }

  public static VerifiableShare decode(ByteReader reader) {
    return new VerifiableShare(
        reader.readUint16(),
        Point.decode(reader),
        reader.readHash(),
        IntStream.range(0, ROUND_COUNT)
            .mapToObj(
                _ ->
                    new Round(
                        new Opening(Scalar.decode(reader), Scalar.decode(reader)),
                        new Ciphertext(Point.decode(reader), Scalar.decode(reader))))
            .toList());
  }

  /** Tries every round, because a dealer can falsify some unopened ciphertexts undetected. */
  Optional<Scalar> decryptShare(DkgParameters parameters, int dealerIndex, Scalar decryptionKey) {
    Statement statement = new Statement(parameters, dealerIndex, memberIndex, sharePoint);
    for (int index = 0; index < ROUND_COUNT; index++) {
      Ciphertext unopened = rounds.get(index).unopened();
      Point sharedKey = unopened.ephemeralKey().multiply(decryptionKey);
      Scalar decrypted =
          unopened.maskedValue().subtract(statement.deriveMask(unopened.ephemeralKey(), sharedKey));
      Scalar opened = rounds.get(index).opening().value();
      Scalar share =
          getBit(challenge, index) == 0 ? decrypted.subtract(opened) : opened.subtract(decrypted);
      if (Point.multiplyGenerator(share).equals(sharePoint)) {
        return Optional.of(share);
      }
    }
    return Optional.empty();
  }

  private RoundCommitment recomputeCommitment(Statement statement, int roundIndex) {
    Round round = rounds.get(roundIndex);
    Point openedPoint = Point.multiplyGenerator(round.opening().value());
    Ciphertext opened = statement.encryptValue(round.opening());
    return getBit(challenge, roundIndex) == 0
        ? new RoundCommitment(openedPoint, List.of(opened, round.unopened()))
        : new RoundCommitment(openedPoint.subtract(sharePoint), List.of(round.unopened(), opened));
  }

  private static List<Opening> deriveOpenings(SecretSeed proofSeed, int roundIndex, Scalar share) {
    byte[] round = new ByteWriter().writeUint16(roundIndex).toBytes();
    Scalar nonce = proofSeed.deriveScalar("dkg/nonce", round);
    return List.of(
        new Opening(nonce, proofSeed.deriveScalar("dkg/nonce-ephemeral-key", round)),
        new Opening(nonce.add(share), proofSeed.deriveScalar("dkg/sum-ephemeral-key", round)));
  }

  /** Counts from the most significant bit of the first byte. */
  private static int getBit(Hash hash, int bitIndex) {
    return (hash.toBytes()[bitIndex / Byte.SIZE] >> (Byte.SIZE - 1 - bitIndex % Byte.SIZE)) & 1;
  }
}
