package org.mixvote.replica;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.trustee.node.NodeReport;
import org.mixvote.trustee.node.Observation;
import org.mixvote.trustee.storage.TrusteeDirectory;

/**
 * Decides whether a replica refuses ballots, because its log has forked and will not be counted.
 */
final class ForkAlarm {
  private static final String CHECK_NAME = "log.fork";

  private final TrusteeId self;
  private final boolean hasStoredEvidence;
  private volatile boolean isReported;

  ForkAlarm(TrusteeId self, Path trusteeDirectory) {
    this.self = self;
    hasStoredEvidence = TrusteeDirectory.findForkAlarm(trusteeDirectory).isPresent();
  }

  boolean isRaised() {
    return hasStoredEvidence || isReported;
  }

  /**
   * Raises the alarm if this replica reports a fork, or a third of the mixers or of the replicas
   * do. That is more than can be faulty, and the others are too few for a result.
   *
   * @param observations one for every trustee of the manifest
   */
  void recordObservations(Map<TrusteeId, Observation> observations) {
    List<TrusteeId> reporters =
        observations.entrySet().stream()
            .filter(entry -> reportsFork(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    isReported =
        reporters.contains(self)
            || Stream.of(Role.values())
                .filter(role -> countMembers(reporters, role) > 0)
                .anyMatch(
                    role ->
                        3 * countMembers(reporters, role)
                            >= countMembers(observations.keySet(), role));
  }

  private static boolean reportsFork(Observation observation) {
    return observation
        .result()
        .report()
        .map(NodeReport::alarm)
        .filter(CHECK_NAME::equals)
        .isPresent();
  }

  private static long countMembers(Collection<TrusteeId> trustees, Role role) {
    return trustees.stream().filter(trustee -> trustee.role() == role).count();
  }
}
