package org.mixvote.testkit.history;

import static java.util.Map.entry;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Entry;
import org.mixvote.testkit.history.format.Fields;
import org.mixvote.testkit.history.format.Trustee;

/** The specification's rules for verdicts, leases and the seal, applied entry by entry. */
final class CascadeModel {
  private static final int MAXIMUM_ATTEMPT = 100;

  record Lease(Trustee holder, String inputHash) {}

  /** The size of the shortest log that shows each lease. */
  final Map<Lease, Integer> leaseLogSizes = new HashMap<>();

  /** Whether each decided commitment and shuffle is accepted, by entry hash. */
  final Map<String, Boolean> decisions = new HashMap<>();

  final Map<Trustee, Entry> shuffles = new LinkedHashMap<>();
  final Set<Trustee> excludedTrustees = new LinkedHashSet<>();
  String currentListHash = "";
  int sealLogSize = Integer.MAX_VALUE;

  private final Archive archive;
  private final Violations violations;
  private final List<Trustee> queue;
  private final Set<Trustee> acceptedTrustees = new HashSet<>();
  private final Set<Trustee> readyTrustees = new HashSet<>();
  private final Map<Trustee, Integer> expiryCounts = new HashMap<>();
  private final Map<String, Set<Trustee>> replicasByVerdict = new HashMap<>();
  private @Nullable Trustee holder;
  private boolean underReview;
  private long remainingLeaseMs;
  private long remainingGraceMs;
  private long leaseDurationMs;

  CascadeModel(Archive archive, Violations violations) {
    this.archive = archive;
    this.violations = violations;
    queue = archive.listTrustees(Trustee.MIXER, Trustee.REPLICA);
  }

  void startCascade(String inputHash, int ballotCount) {
    currentListHash = inputHash;
    remainingGraceMs = archive.getTimeout("grace_ms");
    leaseDurationMs =
        archive.getTimeout("lease_base_ms")
            + Math.ceilDiv(ballotCount * archive.getTimeout("lease_microseconds_per_ballot"), 1000)
            + archive.rules.leaseMarginMs();
  }

  void advanceUptime(long elapsedMs) {
    if (holder == null) {
      remainingGraceMs -= underReview ? 0 : elapsedMs;
      return;
    }
    remainingLeaseMs -= elapsedMs;
    if (remainingLeaseMs <= 0) {
      expiryCounts.merge(holder, 1, Integer::sum);
      queue.remove(holder);
      queue.add(holder);
      holder = null;
    }
  }

  void applyEntry(Entry entry) {
    switch (entry.getType()) {
      case Entry.READY -> readyTrustees.add(entry.getAuthor());
      case Entry.SHUFFLE -> applyShuffle(entry);
      case Entry.VERDICT -> applyVerdict(entry);
      default -> {}
    }
    if (!currentListHash.isEmpty()
        && entry.index() < sealLogSize
        && holder == null
        && !underReview) {
      sealOrGrantLease(entry.index() + 1);
    }
  }

  /** Tells whether {@code replica} logged a verdict that contradicts the board's decision. */
  boolean isOverruled(Trustee replica) {
    return decisions.entrySet().stream()
        .anyMatch(
            decision ->
                replicasByVerdict
                    .getOrDefault(decision.getKey() + !decision.getValue(), Set.of())
                    .contains(replica));
  }

  private void applyShuffle(Entry entry) {
    Trustee author = entry.getAuthor();
    Fields body = entry.openBody();
    if (violations.require(
        author.equals(holder)
            && body.readInteger(2) == getAttempt(author)
            && body.readHash().equals(currentListHash),
        Check.SHUFFLE_WITHOUT_LEASE,
        entry)) {
      shuffles.put(author, entry);
      holder = null;
      underReview = true;
    }
  }

  private void applyVerdict(Entry entry) {
    Fields body = entry.openBody();
    boolean isShuffleVerdict = body.readInteger(1) == 1;
    Trustee subject = body.readTrustee();
    String entryId = body.readHash();
    boolean valid = body.readInteger(1) == 0;
    Set<Trustee> replicas =
        replicasByVerdict.computeIfAbsent(entryId + valid, _ -> new HashSet<>());
    replicas.add(entry.getAuthor());
    if (replicas.size() > archive.getFaultLimit()
        && decisions.putIfAbsent(entryId, valid) == null) {
      underReview &= !isShuffleVerdict;
      if (!valid) {
        excludedTrustees.add(subject);
      } else if (isShuffleVerdict && shuffles.containsKey(subject)) {
        acceptedTrustees.add(subject);
        currentListHash = shuffles.get(subject).openBody().skipBytes(2 + 32).readHash();
      }
    }
  }

  private void sealOrGrantLease(int logSize) {
    List<Trustee> missingMixers = archive.listTrustees(Trustee.MIXER);
    missingMixers.removeAll(acceptedTrustees);
    if (missingMixers.isEmpty()
        || (hasFloor(Trustee.MIXER)
            && hasFloor(Trustee.REPLICA)
            && missingMixers.stream().allMatch(this::isDispensable))) {
      sealLogSize = logSize;
      return;
    }
    boolean needsReplica =
        !hasFloor(Trustee.REPLICA) && missingMixers.stream().anyMatch(this::isDispensable);
    holder =
        findReadyTrustee(Trustee.MIXER)
            .or(() -> findReadyTrustee(Trustee.REPLICA).filter(_ -> needsReplica))
            .orElse(null);
    if (holder != null) {
      readyTrustees.remove(holder);
      remainingLeaseMs = leaseDurationMs << Math.min(getAttempt(holder) - 1, 4);
      leaseLogSizes.putIfAbsent(new Lease(holder, currentListHash), logSize);
    }
  }

  private Optional<Trustee> findReadyTrustee(String role) {
    return queue.stream()
        .filter(trustee -> trustee.role().equals(role) && readyTrustees.contains(trustee))
        .filter(trustee -> !shuffles.containsKey(trustee) && !isIneligible(trustee))
        .findFirst();
  }

  private boolean isDispensable(Trustee mixer) {
    return isIneligible(mixer) || (!readyTrustees.contains(mixer) && remainingGraceMs <= 0);
  }

  private boolean isIneligible(Trustee trustee) {
    return excludedTrustees.contains(trustee)
        || getAttempt(trustee) > (hasFloor(trustee.role()) ? 2 : MAXIMUM_ATTEMPT);
  }

  private boolean hasFloor(String role) {
    return acceptedTrustees.stream().filter(trustee -> trustee.role().equals(role)).count()
        > archive.listTrustees(role).size() / (role.equals(Trustee.MIXER) ? 2 : 3);
  }

  private int getAttempt(Trustee trustee) {
    return expiryCounts.getOrDefault(trustee, 0) + 1;
  }
}
