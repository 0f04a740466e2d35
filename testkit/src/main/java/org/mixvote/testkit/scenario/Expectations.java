package org.mixvote.testkit.scenario;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mixvote.administration.input.Document;
import org.mixvote.audit.AuditedElection;
import org.mixvote.client.audit.Audit;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.LeaseRecord;
import org.mixvote.election.verification.Misconduct;
import org.mixvote.rehearsal.check.RehearsalReport;
import org.mixvote.rehearsal.cluster.ClusterDirectory;

/**
 * What a scenario must show besides a correct election in which every fault fired. A node is
 * written as in "mixer 3", and an absent list of nodes is empty.
 *
 * @param accusedNodes exactly the nodes that the audit names for misconduct
 * @param removedDealers exactly the dealers that complaints removed
 * @param omittedMixers exactly the mixers without an accepted shuffle
 * @param awaitedNodes unless empty, exactly the nodes that the status named during one long wait
 * @param expiredLeaseCount if present, exactly how many leases expired
 * @param maximumLeaseOverrunMs if present, how much longer than its duration an expired first lease
 *     may last
 * @param maximumExpiredLeaseTotalMs if present, the most that all expired leases may last together
 * @param minimumExpiredLeaseTotalMs if present, the least that they must last together
 * @param casting what voters must have experienced while they cast
 */
record Expectations(
    String outcome,
    Set<String> accusedNodes,
    Set<String> removedDealers,
    Set<String> omittedMixers,
    Set<String> awaitedNodes,
    Optional<Integer> expiredLeaseCount,
    Optional<Integer> maximumLeaseOverrunMs,
    Optional<Integer> maximumExpiredLeaseTotalMs,
    Optional<Integer> minimumExpiredLeaseTotalMs,
    Optional<Integer> refusedCastCount,
    CastingExpectations casting) {
  private static final int MAXIMUM_NODE_COUNT =
      Manifest.MAXIMUM_MIXER_COUNT + Manifest.MAXIMUM_REPLICA_COUNT;

  static Expectations parseExpectations(Document expected) {
    expected.requireKnownKeys(
        List.of(
            "outcome",
            "accused_nodes",
            "removed_dealers",
            "omitted_mixers",
            "awaited_nodes",
            "expired_lease_count",
            "maximum_lease_overrun_ms",
            "maximum_expired_lease_total_ms",
            "minimum_expired_lease_total_ms",
            "refused_cast_count",
            "refusal_seconds",
            "maximum_receipt_gap_ms"));
    return new Expectations(
        expected.getField("outcome").toText(),
        parseNodes(expected, "accused_nodes"),
        parseNodes(expected, "removed_dealers"),
        parseNodes(expected, "omitted_mixers"),
        parseNodes(expected, "awaited_nodes"),
        findInteger(expected, "expired_lease_count"),
        findInteger(expected, "maximum_lease_overrun_ms"),
        findInteger(expected, "maximum_expired_lease_total_ms"),
        findInteger(expected, "minimum_expired_lease_total_ms"),
        findInteger(expected, "refused_cast_count"),
        CastingExpectations.parseExpectations(expected));
  }

  List<String> listFailures(ScenarioReport report, ClusterDirectory directory) throws IOException {
    List<String> failures = new ArrayList<>(report.listFailures());
    report
        .unfiredFaults()
        .forEach(fault -> failures.add("fault " + fault.faultIndex() + " did not fire"));
    failures.addAll(casting.listFailures(directory.getHistoryFile()));
    if (!awaitedNodes.isEmpty()
        && report.longWaits().stream()
            .noneMatch(nodes -> formatNodes(nodes.stream()).equals(awaitedNodes))) {
      failures.add(
          "the long waits were for %s, expected one for %s"
              .formatted(report.longWaits(), awaitedNodes));
    }
    ScenarioReport.Unfinished unfinished = report.unfinished();
    if (unfinished != null
        && !(unfinished.outcome().equals(outcome)
            && formatNodes(unfinished.missingNodes().stream()).equals(awaitedNodes))) {
      failures.add(unfinished.formatMessage());
    }
    RehearsalReport rehearsal = report.rehearsal();
    if (rehearsal != null) {
      findMismatch("outcome", rehearsal.outcome(), outcome).ifPresent(failures::add);
      refusedCastCount
          .flatMap(
              count ->
                  findMismatch("refused_cast_count", rehearsal.refusedCastCount(), (long) count))
          .ifPresent(failures::add);
      try (BoardSource archive = BoardSource.openDirectory(directory.getArchiveDirectory())) {
        Audit.auditBoard(archive, Hash.fromHex(rehearsal.electionId()), (_, _, _) -> {})
            .election()
            .ifPresent(election -> failures.addAll(listBoardMismatches(election)));
      }
    }
    return failures;
  }

  private List<String> listBoardMismatches(AuditedElection election) {
    Manifest manifest = election.manifest();
    ElectionSnapshot snapshot = election.state().getSnapshot();
    List<TrusteeId> accepted = election.transcript().acceptedShuffles();
    List<TrusteeId> omitted =
        manifest.getCommittee(Role.MIXER).getMembers().stream()
            .filter(mixer -> snapshot.cascade().isPresent() && !accepted.contains(mixer))
            .toList();
    Stream<TrusteeId> removed =
        manifest.getTrustees().stream()
            .filter(
                node ->
                    snapshot.getCeremony(node.role()).getRemovedDealers().contains(node.index()));
    long replicaShuffleFloor =
        omitted.isEmpty() ? 0 : manifest.getLogIdentity().getWeakQuorumSize();
    int expiryCount =
        (int)
            snapshot.cascade().stream()
                .flatMap(cascade -> cascade.getLeaseHistory().stream())
                .filter(LeaseRecord::hasExpired)
                .count();
    return Stream.of(
            maximumLeaseOverrunMs.flatMap(limitMs -> findLeaseOverrun(snapshot, limitMs)),
            maximumExpiredLeaseTotalMs.flatMap(limitMs -> findExcessStallTime(snapshot, limitMs)),
            minimumExpiredLeaseTotalMs.flatMap(limitMs -> findMissingStallTime(snapshot, limitMs)),
            expiredLeaseCount.flatMap(
                expected -> findMismatch("expired_lease_count", expiryCount, expected)),
            findMismatch(
                "accused_nodes",
                formatNodes(election.transcript().misconduct().stream().map(Misconduct::trustee)),
                accusedNodes),
            findMismatch("removed_dealers", formatNodes(removed), removedDealers),
            findMismatch("omitted_mixers", formatNodes(omitted.stream()), omittedMixers),
            findMismatch(
                "the number of required replica shuffles",
                accepted.stream()
                    .filter(node -> !node.isMixer())
                    .limit(replicaShuffleFloor)
                    .count(),
                replicaShuffleFloor))
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<String> findLeaseOverrun(ElectionSnapshot snapshot, int limitMs) {
    long durationMs = snapshot.manifest().computeLeaseDurationMs(snapshot.turnout().voterCount());
    return snapshot.cascade().orElseThrow().getLeaseHistory().stream()
        .filter(step -> step.hasExpired() && step.lease().attempt() == 1)
        .map(step -> step.endTimeMs().orElseThrow() - step.lease().startTimeMs())
        .filter(elapsedMs -> elapsedMs > durationMs + limitMs)
        .findFirst()
        .map(elapsedMs -> "a lease of %s ms expired after %s ms".formatted(durationMs, elapsedMs));
  }

  private static long computeExpiredLeaseTotalMs(ElectionSnapshot snapshot) {
    return snapshot.cascade().orElseThrow().getLeaseHistory().stream()
        .filter(LeaseRecord::hasExpired)
        .mapToLong(step -> step.endTimeMs().orElseThrow() - step.lease().startTimeMs())
        .sum();
  }

  private static Optional<String> findMissingStallTime(ElectionSnapshot snapshot, int limitMs) {
    long totalMs = computeExpiredLeaseTotalMs(snapshot);
    return totalMs >= limitMs
        ? Optional.empty()
        : Optional.of(
            "expired leases lasted %s ms, expected at least %s".formatted(totalMs, limitMs));
  }

  private static Optional<String> findExcessStallTime(ElectionSnapshot snapshot, int limitMs) {
    long totalMs = computeExpiredLeaseTotalMs(snapshot);
    return totalMs <= limitMs
        ? Optional.empty()
        : Optional.of(
            "expired leases lasted %s ms, expected at most %s".formatted(totalMs, limitMs));
  }

  private static Optional<Integer> findInteger(Document expected, String key) {
    return expected.findField(key).map(value -> value.toInteger(0, Integer.MAX_VALUE));
  }

  private static Optional<String> findMismatch(String name, Object actual, Object expected) {
    return actual.equals(expected)
        ? Optional.empty()
        : Optional.of("%s is %s, expected %s".formatted(name, actual, expected));
  }

  private static Set<String> formatNodes(Stream<TrusteeId> nodes) {
    return nodes.map(TrusteeId::toString).collect(Collectors.toCollection(TreeSet::new));
  }

  private static Set<String> parseNodes(Document expected, String key) {
    return expected.findField(key).stream()
        .flatMap(list -> list.toList(0, MAXIMUM_NODE_COUNT).stream())
        .map(Document::toText)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
