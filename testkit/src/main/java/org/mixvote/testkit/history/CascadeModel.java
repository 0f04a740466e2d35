package org.mixvote.testkit.history;

import static java.util.Map.entry;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Entry;
import org.mixvote.testkit.history.format.Fields;
import org.mixvote.testkit.history.format.Trustee;

/** The specification's rules for verdicts, leases and the seal, applied entry by entry. */
final class CascadeModel {
  private static final int MAXIMUM_ATTEMPT = 100;

  record Lease(Trustee holder, String inputHash) {}

  /** {@code newestListHash} is the holder's input, or else that of the next lease. */
  record Turn(
      int leaseCount,
      Optional<Trustee> holder,
      Optional<Trustee> nextMixer,
      String newestListHash) {}

  /** The turn at each log size from the first lease to the seal. */
  final NavigableMap<Integer, Turn> turnsByLogSize = new TreeMap<>();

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
  private final Set<Trustee> committedTrustees = new HashSet<>();
  private final Set<Trustee> readyTrustees = new HashSet<>();
  private final Map<Trustee, Integer> expiryCounts = new HashMap<>();
  private final Map<String, Set<Trustee>> replicasByVerdict = new HashMap<>();
  private final Map<Trustee, Long> expiryTimesMs = new HashMap<>();
  private final Map<Trustee, Boolean> waivers = new HashMap<>();
  private final Set<Trustee> overdueAuthors = new HashSet<>();
  private final Map<Trustee, Integer> leaseCounts = new HashMap<>();
  private final Deque<Entry> undecidedShuffles = new ArrayDeque<>();

  /** The first f + 1 equal verdicts on each entry; on a shuffle they take effect in log order. */
  private final Map<String, Boolean> majorities = new HashMap<>();

  private final boolean isVersion1;
  private @Nullable Trustee holder;
  private int leaseCount;
  private long uptimeSinceCloseMs;

  // Only version 1 has a shared grace, and leases that ticks expire.
  private long idleMs;
  private long remainingLeaseMs;
  private long leaseDurationMs;

  CascadeModel(Archive archive, Violations violations) {
    this.archive = archive;
    this.violations = violations;
    isVersion1 = archive.manifest.required("format_version").asInt() == 1;
    queue = archive.listTrustees(Trustee.MIXER, Trustee.REPLICA);
  }

  void startCascade(String inputHash, int ballotCount) {
    currentListHash = inputHash;
    leaseDurationMs =
        archive.getTimeout("lease_base_ms")
            + Math.ceilDiv(ballotCount * archive.getTimeout("lease_microseconds_per_ballot"), 1000)
            + (archive.getFaultLimit() + 1L) * archive.getTimeout("censorship_timeout_ms")
            + archive.getTimeout("clock_skew_ms");
  }

  void advanceUptime(long elapsedMs) {
    uptimeSinceCloseMs += elapsedMs;
    idleMs += holder == null && undecidedShuffles.isEmpty() ? elapsedMs : 0;
    remainingLeaseMs -= elapsedMs;
    if (isVersion1 && holder != null && remainingLeaseMs <= 0) {
      expireLease(holder);
    }
  }

  void applyEntry(Entry entry) {
    switch (entry.getType()) {
      case Entry.READY -> applyReady(entry);
      case Entry.OVERDUE -> applyOverdue(entry);
      case Entry.SHUFFLE -> applyShuffle(entry);
      case Entry.VERDICT -> applyVerdict(entry);
      default -> {}
    }
    if (!currentListHash.isEmpty()
        && entry.index() < sealLogSize
        && holder == null
        && undecidedShuffles.size() < (isVersion1 ? 1 : 4)) {
      sealOrGrantLease(entry.index() + 1);
    }
    if (leaseCount > 0 && entry.index() < sealLogSize) {
      turnsByLogSize.put(
          entry.index() + 1,
          new Turn(
              leaseCount,
              Optional.ofNullable(holder),
              findReadyTrustee(Trustee.MIXER),
              getLeasedListHash()));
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

  List<Entry> listAcceptedShuffles() {
    return shuffles.values().stream()
        .filter(shuffle -> acceptedTrustees.contains(shuffle.getAuthor()))
        .toList();
  }

  /** Tells whether the usable commitments of {@code role} are below its shuffle floor. */
  boolean needsCommitment(String role) {
    return !reachesFloor(role, committedTrustees.stream().filter(this::hasUsableCommitment));
  }

  private boolean hasUsableCommitment(Trustee trustee) {
    return shuffles.containsKey(trustee)
        || (getTurn(trustee) <= 2 && (trustee.equals(holder) || !isDispensable(trustee)));
  }

  private void applyReady(Entry entry) {
    Trustee author = entry.getAuthor();
    readyTrustees.add(author);
    boolean hasWaiver = entry.openBody().readInteger(1) == 1 || isLate(author);
    boolean isPastQueueWindow =
        archive.manifest.required("format_version").asInt() >= 4
            && author.role().equals(Trustee.MIXER)
            && uptimeSinceCloseMs > archive.getTimeout("censorship_timeout_ms");
    if (waivers.putIfAbsent(author, hasWaiver) == null && (hasWaiver || isPastQueueWindow)) {
      moveToBack(author);
    }
  }

  private void applyOverdue(Entry entry) {
    boolean isValid =
        !isVersion1
            && holder != null
            && entry.getAuthor().role().equals(Trustee.REPLICA)
            && entry.openBody().readInteger(4) == leaseCount - 1
            && !overdueAuthors.contains(entry.getAuthor());
    if (violations.require(isValid, Check.OVERDUE_INVALID, entry)) {
      overdueAuthors.add(entry.getAuthor());
      if (overdueAuthors.size() > 2 * archive.getFaultLimit()) {
        expireLease(Objects.requireNonNull(holder));
      }
    }
  }

  private void expireLease(Trustee trustee) {
    expiryCounts.merge(trustee, 1, Integer::sum);
    expiryTimesMs.put(trustee, uptimeSinceCloseMs);
    moveToBack(trustee);
    holder = null;
  }

  private void moveToBack(Trustee trustee) {
    queue.remove(trustee);
    queue.add(trustee);
  }

  private void applyShuffle(Entry entry) {
    Trustee author = entry.getAuthor();
    Fields body = entry.openBody();
    if (violations.require(
        author.equals(holder)
            && body.readInteger(2) == leaseCounts.getOrDefault(author, 0)
            && body.readHash().equals(getLeasedListHash()),
        Check.SHUFFLE_WITHOUT_LEASE,
        entry)) {
      shuffles.put(author, entry);
      holder = null;
      undecidedShuffles.add(entry);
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
    if (replicas.size() <= archive.getFaultLimit()
        || majorities.putIfAbsent(entryId, valid) != null) {
      return;
    }
    if (isShuffleVerdict) {
      decideShuffles();
    } else {
      recordDecision(entryId, subject, valid);
      if (valid) {
        committedTrustees.add(subject);
      }
    }
  }

  private void decideShuffles() {
    while (!undecidedShuffles.isEmpty()) {
      Boolean valid = majorities.get(undecidedShuffles.getFirst().computeId());
      if (valid == null) {
        return;
      }
      Entry shuffle = undecidedShuffles.removeFirst();
      recordDecision(shuffle.computeId(), shuffle.getAuthor(), valid);
      if (valid) {
        acceptedTrustees.add(shuffle.getAuthor());
        currentListHash = readOutputHash(shuffle);
      } else {
        undecidedShuffles.forEach(later -> voidLease(later.getAuthor()));
        undecidedShuffles.clear();
        Optional.ofNullable(holder).ifPresent(this::voidLease);
        holder = null;
      }
    }
  }

  private void recordDecision(String entryId, Trustee author, boolean valid) {
    decisions.put(entryId, valid);
    if (!valid) {
      excludedTrustees.add(author);
    }
  }

  private void voidLease(Trustee trustee) {
    shuffles.remove(trustee);
    readyTrustees.add(trustee);
    moveToBack(trustee);
  }

  private String getLeasedListHash() {
    return undecidedShuffles.isEmpty()
        ? currentListHash
        : readOutputHash(undecidedShuffles.getLast());
  }

  private static String readOutputHash(Entry shuffle) {
    return shuffle.openBody().skipBytes(2 + 32).readHash();
  }

  private void sealOrGrantLease(int logSize) {
    List<Trustee> missingMixers = archive.listTrustees(Trustee.MIXER);
    missingMixers.removeAll(acceptedTrustees);
    undecidedShuffles.forEach(shuffle -> missingMixers.remove(shuffle.getAuthor()));
    boolean isComplete =
        missingMixers.isEmpty()
            || (hasFloor(Trustee.MIXER)
                && hasFloor(Trustee.REPLICA)
                && missingMixers.stream().allMatch(this::isDispensable));
    if (isComplete && undecidedShuffles.isEmpty()) {
      sealLogSize = logSize;
      return;
    }
    boolean needsReplica =
        !hasFloor(Trustee.REPLICA)
            && !missingMixers.isEmpty()
            && (isVersion1
                ? missingMixers.stream().anyMatch(this::isDispensable)
                : missingMixers.stream().allMatch(this::isDispensable));
    holder =
        findReadyTrustee(Trustee.MIXER)
            .or(() -> findReadyTrustee(Trustee.REPLICA).filter(_ -> needsReplica))
            .orElse(null);
    if (holder != null) {
      readyTrustees.remove(holder);
      overdueAuthors.clear();
      leaseCount++;
      leaseCounts.merge(holder, 1, Integer::sum);
      remainingLeaseMs = leaseDurationMs << Math.min(getAttempt(holder) - 1, 4);
      leaseLogSizes.putIfAbsent(new Lease(holder, getLeasedListHash()), logSize);
    }
  }

  private Optional<Trustee> findReadyTrustee(String role) {
    return queue.stream()
        .filter(trustee -> trustee.role().equals(role) && readyTrustees.contains(trustee))
        .filter(trustee -> !shuffles.containsKey(trustee) && !isIneligible(trustee))
        .sorted(Comparator.comparing(trustee -> getTurn(trustee) > 1))
        .findFirst();
  }

  private boolean isDispensable(Trustee mixer) {
    long awaitedMs =
        isVersion1 ? idleMs : uptimeSinceCloseMs - expiryTimesMs.getOrDefault(mixer, 0L);
    return isIneligible(mixer)
        || (!readyTrustees.contains(mixer) && awaitedMs >= archive.getTimeout("grace_ms"));
  }

  private int getTurn(Trustee trustee) {
    return getAttempt(trustee) + (waivers.getOrDefault(trustee, isLate(trustee)) ? 1 : 0);
  }

  private boolean isIneligible(Trustee trustee) {
    boolean isPastDeadline =
        !isVersion1
            && trustee.role().equals(Trustee.MIXER)
            && uptimeSinceCloseMs
                > archive.manifest.requiredAt("/rules/cascade/deadline_ms").asLong();
    return excludedTrustees.contains(trustee)
        || getAttempt(trustee) > MAXIMUM_ATTEMPT
        || (hasFloor(trustee.role()) && getTurn(trustee) > (isPastDeadline ? 1 : 2));
  }

  private boolean isLate(Trustee trustee) {
    return !isVersion1
        && trustee.role().equals(Trustee.MIXER)
        && uptimeSinceCloseMs > archive.getTimeout("grace_ms");
  }

  private boolean hasFloor(String role) {
    return reachesFloor(role, shuffles.keySet().stream());
  }

  private boolean reachesFloor(String role, Stream<Trustee> trustees) {
    return trustees
            .filter(trustee -> trustee.role().equals(role) && !excludedTrustees.contains(trustee))
            .count()
        > archive.listTrustees(role).size() / (role.equals(Trustee.MIXER) ? 2 : 3);
  }

  private int getAttempt(Trustee trustee) {
    return expiryCounts.getOrDefault(trustee, 0) + 1;
  }
}
