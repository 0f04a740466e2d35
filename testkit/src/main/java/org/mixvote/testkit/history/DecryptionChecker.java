package org.mixvote.testkit.history;

import static java.util.Map.entry;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.bouncycastle.math.ec.ECPoint;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Bytes;
import org.mixvote.testkit.history.format.Ciphertexts;
import org.mixvote.testkit.history.format.Entry;
import org.mixvote.testkit.history.format.Fields;
import org.mixvote.testkit.history.format.Group;
import org.mixvote.testkit.history.format.Tally;
import org.mixvote.testkit.history.format.Trustee;
import org.mixvote.testkit.history.proof.SigmaProofs;

/** Recomputes the tally from the sealed list, the logged plaintexts and the aggregate shares. */
final class DecryptionChecker {
  private final Archive archive;
  private final ElectionModel election;

  DecryptionChecker(Archive archive, ElectionModel election) {
    this.archive = archive;
    this.election = election;
  }

  /** Checks {@code results}, which are in log order, against the entries before the first. */
  void checkResults(List<Entry> results, Violations violations) {
    Ciphertexts sealed = election.readList(election.cascade.currentListHash);
    int count = sealed.firstPoints().size();
    int shardCount = Math.min(count, archive.listTrustees(Trustee.REPLICA).size());
    List<List<Integer>> ballots = new ArrayList<>();
    for (int index = 0; index < shardCount; index++) {
      int start = index * count / shardCount;
      int end = (index + 1) * count / shardCount;
      Ciphertexts shard =
          new Ciphertexts(
              sealed.firstPoints().subList(start, end), sealed.secondPoints().subList(start, end));
      List<ECPoint> plaintexts = findProvenPlaintexts(index, shard, results.getFirst().index());
      violations.require(!plaintexts.isEmpty(), Check.RESULT_UNPROVEN, "shard " + index);
      plaintexts.forEach(plaintext -> ballots.add(decodeAnswers(plaintext)));
    }
    Tally expected = Tally.countAnswers(archive.manifest, ballots);
    for (Entry result : results) {
      violations.require(
          Tally.fromResult(result).equals(expected), Check.TALLY_DIFFERS_FROM_PLAINTEXTS, result);
    }
  }

  private List<ECPoint> findProvenPlaintexts(int shardIndex, Ciphertexts shard, int logSize) {
    for (Entry claim : election.listEntries(Entry.PLAINTEXTS)) {
      Fields body = claim.openBody().skipBytes(32);
      if (body.readInteger(2) != shardIndex) {
        continue;
      }
      try {
        List<ECPoint> plaintexts =
            new Fields(archive.readBlob(body.readBlobId())).readPoints(shard.firstPoints().size());
        if (isProven(claim, shard, plaintexts, logSize)) {
          return plaintexts;
        }
      } catch (IllegalArgumentException _) {
        // Undecodable plaintexts prove nothing, but a later claim may.
      }
    }
    return List.of();
  }

  private boolean isProven(Entry claim, Ciphertexts shard, List<ECPoint> plaintexts, int logSize) {
    byte[] seed =
        Bytes.computeHash(Bytes.encodeLabel("aggregate-weights"), claim.computeLeafHash());
    List<BigInteger> weights = Group.drawExponents(seed, plaintexts.size());
    ECPoint base = Group.sumProducts(weights, shard.firstPoints());
    ECPoint sum = Group.sumProducts(weights, plaintexts);
    for (String role : List.of(Trustee.MIXER, Trustee.REPLICA)) {
      Map<Integer, ECPoint> shares = new HashMap<>();
      for (Entry entry : election.listEntries(Entry.AGGREGATE_SHARE)) {
        Fields body = entry.openBody().skipBytes(32);
        Trustee author = entry.getAuthor();
        if (entry.index() < logSize
            && author.role().equals(role)
            && body.readHash().equals(claim.computeId())) {
          readValidShare(author, seed, base, body)
              .ifPresent(share -> shares.put(author.index(), share));
        }
      }
      // Below the threshold this is another point, so the comparison fails.
      sum = sum.add(combineShares(shares));
    }
    return sum.equals(Group.sumProducts(weights, shard.secondPoints()));
  }

  private Optional<ECPoint> readValidShare(Trustee author, byte[] seed, ECPoint base, Fields body) {
    ECPoint key = computeVerificationKey(author);
    ECPoint share = body.readPoint();
    byte[] context =
        Bytes.computeHash(
            Bytes.encodeLabel("aggregate-share"),
            author.computeAuthorHash(archive.electionId),
            seed);
    return SigmaProofs.verifyChaumPedersen(context, key, base, share, body)
        ? Optional.of(share)
        : Optional.empty();
  }

  private ECPoint computeVerificationKey(Trustee member) {
    List<List<ECPoint>> deals =
        election.dealCommitments.entrySet().stream()
            .filter(deal -> deal.getKey().role().equals(member.role()))
            .map(Map.Entry::getValue)
            .toList();
    List<ECPoint> sums =
        IntStream.range(0, deals.getFirst().size())
            .mapToObj(
                degree -> Group.sumPoints(deals.stream().map(deal -> deal.get(degree)).toList()))
            .toList();
    return Group.evaluateCommitments(sums, member.index());
  }

  private static ECPoint combineShares(Map<Integer, ECPoint> sharesByMember) {
    ECPoint sum = Group.CURVE.getInfinity();
    for (Map.Entry<Integer, ECPoint> share : sharesByMember.entrySet()) {
      BigInteger numerator = BigInteger.ONE;
      BigInteger denominator = BigInteger.ONE;
      for (long other : sharesByMember.keySet()) {
        if (other != share.getKey()) {
          numerator = numerator.multiply(BigInteger.valueOf(other + 1));
          denominator = denominator.multiply(BigInteger.valueOf(other - share.getKey()));
        }
      }
      BigInteger coefficient = numerator.multiply(denominator.modInverse(Group.ORDER));
      sum = sum.add(share.getValue().multiply(coefficient.mod(Group.ORDER)));
    }
    return sum;
  }

  /** Returns one answer for each question, or none if the prefix, padding or counter is wrong. */
  private List<Integer> decodeAnswers(ECPoint plaintext) {
    Fields fields = new Fields(Group.encodePoints(List.of(plaintext)));
    boolean hasPrefix = fields.readInteger(2) == 0x0201;
    List<Integer> answers =
        fields.readElements(
            archive.manifest.required("questions").size(), answer -> answer.readInteger(1));
    byte[] padding = fields.readBytes(30 - answers.size());
    boolean isValid =
        hasPrefix
            && Arrays.equals(padding, new byte[padding.length])
            && (!archive.rules.isFirstCounterRequired() || hasFirstCounter(plaintext));
    return isValid ? answers : List.of();
  }

  /** Tells whether no x coordinate with a smaller last byte is on the curve. */
  private static boolean hasFirstCounter(ECPoint plaintext) {
    BigInteger coordinate = plaintext.normalize().getAffineXCoord().toBigInteger();
    return IntStream.rangeClosed(1, coordinate.intValue() & 0xff)
        .mapToObj(distance -> coordinate.subtract(BigInteger.valueOf(distance)))
        .allMatch(x -> Group.liftCoordinate(x).isEmpty());
  }
}
