package org.mixvote.replica;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.mixvote.common.DurableFiles;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.trustee.node.NodeReport;
import org.mixvote.trustee.node.Observation;
import org.mixvote.trustee.storage.TrusteeDirectory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether a replica refuses ballots, because its log has forked. That is permanent. */
final class ForkAlarm {
  private static final Logger LOGGER = LoggerFactory.getLogger(ForkAlarm.class);
  private static final String CHECK_NAME = "log.fork";

  private final TrusteeId self;
  private final Path markerFile;

  /** The trustees whose latest report names a fork, including those that are unreachable now. */
  private final Set<TrusteeId> reporters = new HashSet<>();

  private volatile boolean isRaised;

  ForkAlarm(TrusteeId self, Path trusteeDirectory) {
    this.self = self;
    markerFile = TrusteeDirectory.getReportedForkFile(trusteeDirectory);
    isRaised = TrusteeDirectory.findStoredAlarm(trusteeDirectory).isPresent();
  }

  boolean isRaised() {
    return isRaised;
  }

  /**
   * Raises the alarm if this replica reports a fork, or a third of the mixers or of the replicas
   * do. That is more than can be faulty, and the others are too few for a result.
   *
   * @param observations one for every trustee of the manifest
   */
  synchronized void recordObservations(Map<TrusteeId, Observation> observations) {
    if (isRaised) {
      return;
    }
    for (Map.Entry<TrusteeId, Observation> entry : observations.entrySet()) {
      entry.getValue().result().report().ifPresent(report -> recordReport(entry.getKey(), report));
    }
    Set<TrusteeId> trustees = observations.keySet();
    if (reporters.contains(self)
        || Stream.of(Role.MIXER, Role.REPLICA).anyMatch(role -> hasThirdReported(trustees, role))) {
      isRaised = true;
      storeMarker();
    }
  }

  private void recordReport(TrusteeId trustee, NodeReport report) {
    if (CHECK_NAME.equals(report.alarm())) {
      reporters.add(trustee);
    } else {
      reporters.remove(trustee);
    }
  }

  private boolean hasThirdReported(Set<TrusteeId> trustees, Role role) {
    return 3 * countMembers(reporters, role) >= countMembers(trustees, role);
  }

  private void storeMarker() {
    LOGGER.error("{} report a fork, so this replica refuses ballots", reporters);
    try {
      DurableFiles.writeFile(markerFile, new byte[0]);
    } catch (IOException exception) {
      LOGGER.error("cannot store {}, so a restart forgets the fork", markerFile, exception);
    }
  }

  private static long countMembers(Collection<TrusteeId> trustees, Role role) {
    return trustees.stream().filter(trustee -> trustee.role() == role).count();
  }
}
