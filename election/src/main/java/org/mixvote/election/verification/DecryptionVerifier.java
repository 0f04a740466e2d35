package org.mixvote.election.verification;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.decryption.AggregateDecryption;
import org.mixvote.crypto.decryption.AggregateShare;
import org.mixvote.crypto.decryption.AuthoredShare;
import org.mixvote.crypto.decryption.ProvenShare;
import org.mixvote.crypto.decryption.ThresholdDecryption;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.AccusationMessage;
import org.mixvote.election.entry.AggregateShareMessage;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.PlaintextsMessage;
import org.mixvote.election.entry.ShareShard;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.count.PlaintextClaim;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.tlog.blob.BlobReader;

/**
 * The checks of the entries that follow the seal, under their sections of
 * docs/specification/proofs.md. Immutable: every call reads its blobs and verifies them.
 */
public final class DecryptionVerifier {
  /** {@code tally} is empty unless every shard has proven plaintexts. */
  record Report(
      Optional<Tally> tally, List<Integer> unprovenShardIndexes, List<Misconduct> misconduct) {}

  private final BlobReader blobs;
  private final ListHandle sealedList;
  private final List<IndexRange> shards;

  /** Creates a verifier for the result of {@link TranscriptVerifier#verifySealedList}. */
  public DecryptionVerifier(ElectionSnapshot snapshot, BlobReader blobs, ListHandle sealedList) {
    this.blobs = blobs;
    this.sealedList = sealedList;
    this.shards = snapshot.getShards();
  }

  /** Section "Plaintexts and aggregate shares": the weights {@code t} and the sum {@code F}. */
  public AggregateDecryption computeAggregate(PlaintextClaim claim) {
    // The entry hash covers the sealed list's id, the shard index and the plaintexts' id.
    return new AggregateDecryption(
        sealedList, shards.get(claim.getShardIndex()), claim.entry().entryHash());
  }

  /** Section "Plaintexts and aggregate shares": {@code aggregate.proof}. */
  public static Optional<VerificationException> checkAggregateShare(
      ElectionSnapshot snapshot,
      AggregateDecryption aggregate,
      Logged<AggregateShareMessage> entry) {
    return Defects.findDefect(
        "aggregate.proof",
        () -> verifyAggregateShare(snapshot, aggregate, entry.author(), entry.message().share()));
  }

  /** Requires {@code aggregate.proof} of a share that need not be logged. */
  public static void verifyAggregateShare(
      ElectionSnapshot snapshot,
      AggregateDecryption aggregate,
      TrusteeId author,
      AggregateShare share) {
    aggregate.verifyShare(
        AuthorContexts.computeContext(snapshot.manifest(), author),
        Thresholds.getVerificationKey(snapshot, author),
        share);
  }

  /** Section "Plaintexts and aggregate shares": decodes, weighs and counts the plaintexts. */
  public PlaintextSummary summarizePlaintexts(
      Manifest manifest, PlaintextClaim claim, AggregateDecryption aggregate) {
    RecordSource plaintexts =
        BlobRecords.open(blobs, claim.entry().message().plaintexts().reference());
    TallyCounter counter = new TallyCounter(manifest.getAnswerCodec());
    try {
      Point maskSum =
          aggregate.sumMasks(
              plaintexts, segment -> counter.addTally(countPlaintexts(manifest, segment)));
      return new PlaintextSummary.Decoded(maskSum, counter.toTally());
    } catch (MalformedDataException exception) {
      return new PlaintextSummary.Malformed(
          new VerificationException("plaintexts.encoding", String.valueOf(exception.getMessage())));
    }
  }

  /**
   * Section "Plaintexts and aggregate shares": {@code plaintexts.*}. Returns nothing until both
   * committees have their threshold of shares for which {@code isValidShare} holds.
   */
  public static Optional<PlaintextFinding> checkPlaintexts(
      Manifest manifest,
      PlaintextClaim claim,
      Supplier<PlaintextSummary> summary,
      Predicate<Logged<AggregateShareMessage>> isValidShare) {
    return Thresholds.selectEntries(manifest, claim.shares(), isValidShare)
        .map(committees -> committees.stream().map(DecryptionVerifier::indexShares).toList())
        .map(shares -> checkSummary(summary.get(), shares));
  }

  /**
   * Section "Plaintexts and aggregate shares": adds the first proven claim of each shard, or
   * returns nothing if a shard has none. {@code findings} gives the results of {@link
   * #checkPlaintexts}.
   */
  public static Optional<Tally> sumTallies(
      ElectionSnapshot snapshot, Function<PlaintextClaim, Optional<PlaintextFinding>> findings) {
    TallyCounter counter = new TallyCounter(snapshot.manifest().getAnswerCodec());
    boolean isComplete = true;
    for (int shardIndex = 0; shardIndex < snapshot.getShards().size(); shardIndex++) {
      Optional<Tally> shardTally =
          snapshot.count().getClaims(shardIndex).stream()
              .flatMap(claim -> findings.apply(claim).flatMap(PlaintextFinding::tally).stream())
              .findFirst();
      shardTally.ifPresent(counter::addTally);
      isComplete &= shardTally.isPresent();
    }
    return isComplete ? Optional.of(counter.toTally()) : Optional.empty();
  }

  /** Section "Decryption shares and accusations": {@code share.*}, for one shard. */
  public Optional<VerificationException> checkShare(
      ElectionSnapshot snapshot, TrusteeId author, int shardIndex) {
    return hashShard(shardIndex).checkShare(openShare(snapshot, author, shardIndex));
  }

  /**
   * Section "Decryption shares and accusations": the accused's defect, or {@code accusation.false}.
   */
  Misconduct checkAccusation(ElectionSnapshot snapshot, Logged<AccusationMessage> entry) {
    TrusteeId accused = entry.message().accused();
    int shardIndex = entry.message().shardIndex();
    Optional<VerificationException> defect = checkShare(snapshot, accused, shardIndex);
    if (defect.isPresent()) {
      return Misconduct.of(snapshot.count().findShare(accused).orElseThrow(), defect.get());
    }
    String message = "shard %s of the share of %s is valid".formatted(shardIndex, accused);
    return Misconduct.of(entry, new VerificationException("accusation.false", message));
  }

  /** Checks every accusation, claim and aggregate share, the unused ones included. */
  Report checkEntries(ElectionSnapshot snapshot) {
    Set<Misconduct> misconduct = new LinkedHashSet<>();
    snapshot
        .count()
        .accusations()
        .forEach(entry -> misconduct.add(checkAccusation(snapshot, entry)));
    Map<Hash, PlaintextFinding> findings = new HashMap<>();
    BitSet unprovenShards = new BitSet();
    unprovenShards.set(0, shards.size());
    for (PlaintextClaim claim : snapshot.count().claims()) {
      AggregateDecryption aggregate = computeAggregate(claim);
      Map<TrusteeId, Misconduct> invalidShares = new LinkedHashMap<>();
      for (Logged<AggregateShareMessage> share : claim.shares()) {
        checkAggregateShare(snapshot, aggregate, share)
            .ifPresent(defect -> invalidShares.put(share.author(), Misconduct.of(share, defect)));
      }
      Optional<PlaintextFinding> finding =
          checkPlaintexts(
              snapshot.manifest(),
              claim,
              () -> summarizePlaintexts(snapshot.manifest(), claim, aggregate),
              share -> !invalidShares.containsKey(share.author()));
      finding.ifPresent(found -> findings.put(claim.entry().entryHash(), found));
      finding
          .flatMap(PlaintextFinding::defect)
          .ifPresent(defect -> misconduct.add(Misconduct.of(claim.entry(), defect)));
      finding
          .flatMap(PlaintextFinding::tally)
          .ifPresent(_ -> unprovenShards.clear(claim.getShardIndex()));
      misconduct.addAll(invalidShares.values());
    }
    misconduct.addAll(listContradictedClaims(snapshot, findings));
    return new Report(
        sumTallies(snapshot, claim -> Optional.ofNullable(findings.get(claim.entry().entryHash()))),
        unprovenShards.stream().boxed().toList(),
        List.copyOf(misconduct));
  }

  /**
   * {@code plaintexts.mismatch}: the claims that lack the shares for a finding, and differ from a
   * proven claim. Points have one encoding, so equal plaintexts have one blob id.
   */
  private static List<Misconduct> listContradictedClaims(
      ElectionSnapshot snapshot, Map<Hash, PlaintextFinding> findings) {
    Map<Integer, Logged<PlaintextsMessage>> provenEntries = new HashMap<>();
    List<Logged<PlaintextsMessage>> undecidedEntries = new ArrayList<>();
    for (PlaintextClaim claim : snapshot.count().claims()) {
      PlaintextFinding finding = findings.get(claim.entry().entryHash());
      if (finding == null) {
        undecidedEntries.add(claim.entry());
      } else if (finding.tally().isPresent()) {
        provenEntries.putIfAbsent(claim.getShardIndex(), claim.entry());
      }
    }
    List<Misconduct> misconduct = new ArrayList<>();
    for (Logged<PlaintextsMessage> entry : undecidedEntries) {
      int shardIndex = entry.message().shardIndex();
      Logged<PlaintextsMessage> proven = provenEntries.get(shardIndex);
      if (proven != null
          && !proven
              .message()
              .plaintexts()
              .reference()
              .equals(entry.message().plaintexts().reference())) {
        String message = "the plaintexts differ from the proven ones of shard " + shardIndex;
        misconduct.add(
            Misconduct.of(entry, new VerificationException("plaintexts.mismatch", message)));
      }
    }
    return misconduct;
  }

  /** Returns the statement of a shard's decryption shares, which includes its {@code list_hash}. */
  public ThresholdDecryption hashShard(int shardIndex) {
    return new ThresholdDecryption(sealedList.slice(shards.get(shardIndex)));
  }

  /** Returns one shard of the author's logged share, without verifying it. */
  public AuthoredShare openShare(ElectionSnapshot snapshot, TrusteeId author, int shardIndex) {
    ShareShard shard =
        snapshot.count().findShare(author).orElseThrow().message().shards().get(shardIndex);
    return new AuthoredShare(
        author.index(),
        AuthorContexts.computeContext(snapshot.manifest(), author),
        Thresholds.getVerificationKey(snapshot, author),
        new ProvenShare(BlobRecords.open(blobs, shard.points()), shard.proof()));
  }

  private static PlaintextFinding checkSummary(
      PlaintextSummary summary, List<SortedMap<Integer, AggregateShare>> shares) {
    return switch (summary) {
      case PlaintextSummary.Malformed(VerificationException defect) ->
          new PlaintextFinding(Optional.of(defect), Optional.empty());
      case PlaintextSummary.Decoded(Point maskSum, Tally tally) -> {
        Optional<VerificationException> defect =
            Defects.findDefect(
                "plaintexts.encoding", () -> AggregateDecryption.verifyMaskSum(maskSum, shares));
        yield new PlaintextFinding(
            defect, defect.isEmpty() ? Optional.of(tally) : Optional.empty());
      }
    };
  }

  private static Tally countPlaintexts(Manifest manifest, PointArray plaintexts) {
    List<IndexRange> batches = IndexRange.splitIntoBatches(plaintexts.size());
    TallyCounter total = new TallyCounter(manifest.getAnswerCodec());
    Parallelism.mapIndexes(
            batches.size(),
            index -> {
              TallyCounter counter = new TallyCounter(manifest.getAnswerCodec());
              counter.countPlaintexts(batches.get(index).slice(plaintexts));
              return counter.toTally();
            })
        .forEach(total::addTally);
    return total.toTally();
  }

  private static SortedMap<Integer, AggregateShare> indexShares(
      List<Logged<AggregateShareMessage>> entries) {
    SortedMap<Integer, AggregateShare> shares = new TreeMap<>();
    entries.forEach(entry -> shares.put(entry.author().index(), entry.message().share()));
    return shares;
  }
}
