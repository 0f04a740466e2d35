package org.mixvote.testkit.simulation.environment;

import java.util.List;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.Phase;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.replica.duty.LeasePolicy;
import org.mixvote.replica.duty.MixerExtensions;
import org.mixvote.testkit.simulation.SimulationContext;

/**
 * Runs the replicas' {@link LeasePolicy} for one process, on the simulated clock. Heartbeats reach
 * every replica that gets a view, so its peers report the ages that it has itself.
 */
public final class SimulatedLeaseDuties {
  private final SimulationContext context;
  private final SimulatedTrustees trustees;
  private final TrusteeId self;
  private final List<TrusteeId> mixers;
  private final List<TrusteeId> peers;
  private final MixerExtensions heartbeats;
  private final LeasePolicy policy;

  public SimulatedLeaseDuties(
      SimulationContext context, SimulatedTrustees trustees, int replicaIndex) {
    Manifest manifest = context.election().getManifest();
    this.context = context;
    this.trustees = trustees;
    self = TrusteeId.ofReplica(replicaIndex);
    mixers = manifest.getCommittee(Role.MIXER).getMembers();
    peers =
        manifest.getCommittee(Role.REPLICA).getMembers().stream()
            .filter(peer -> !peer.equals(self))
            .toList();
    heartbeats = new MixerExtensions(manifest, context.scheduler()::getNowMillis);
    policy = new LeasePolicy(manifest, heartbeats, context.scheduler()::getNowMillis);
    mixers.forEach(heartbeats::recordHeartbeat);
  }

  /** Posts this replica's {@code Overdue} and {@code Ready}, unless it cheats. */
  public void handleView(ElectionSnapshot snapshot) {
    if (snapshot.getPhase() != Phase.MIXING || trustees.isCheating(self)) {
      return;
    }
    Cascade cascade = snapshot.cascade().orElseThrow();
    mixers.stream()
        .filter(mixer -> trustees.sendsHeartbeats(mixer, cascade))
        .forEach(heartbeats::recordHeartbeat);
    List<Long> agesMs = heartbeats.computeHeartbeatAgesMs();
    peers.forEach(
        peer -> heartbeats.recordPeerReport(peer, context.scheduler().getNowMillis(), agesMs));
    policy.recordView(snapshot);
    if (policy.isOverdue(snapshot, /* hasShuffle= */ false)) {
      trustees.postOverdue(self, cascade.getLease().orElseThrow());
    }
    if (policy.mayReplaceMixers(snapshot)) {
      trustees.postReady(self, snapshot);
    }
  }
}
