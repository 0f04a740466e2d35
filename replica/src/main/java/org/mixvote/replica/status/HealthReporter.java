package org.mixvote.replica.status;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.mixvote.board.state.BoardStatus;
import org.mixvote.board.state.Participation;
import org.mixvote.client.status.ElectionStatus.Node;
import org.mixvote.client.status.Health;
import org.mixvote.client.status.Health.Margin;
import org.mixvote.client.status.Health.NodeHealth;
import org.mixvote.client.status.Health.Threshold;
import org.mixvote.election.manifest.Committee;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.state.cascade.ReviewStatus;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.trustee.node.NodeReport;
import org.mixvote.trustee.node.Observation;
import org.mixvote.trustee.node.Release;

/**
 * Derives the health of all nodes from one replica's evidence.
 *
 * @param observations one for every trustee of the manifest
 */
record HealthReporter(
    int replicaIndex,
    ElectionSnapshot snapshot,
    BoardStatus board,
    Map<TrusteeId, Observation> observations,
    Set<TrusteeId> duplicatedTrustees) {
  Health buildHealth() {
    return new Health(
        Release.VERSION,
        snapshot.manifest().getTrustees().stream().map(this::describeNode).toList(),
        snapshot.getOutcome().isPresent() ? List.of() : listMargins());
  }

  private NodeHealth describeNode(TrusteeId trustee) {
    Observation observation = getObservation(trustee);
    Optional<NodeReport> report = observation.result().report();
    Ceremony ceremony = snapshot.getCeremony(trustee.role());
    return new NodeHealth(
        Node.of(trustee),
        observation.result().state(),
        observation.sinceTimeMs(),
        observation.result().findRelease().orElse(null),
        report.map(NodeReport::alarm).orElse(null),
        ceremony.getKey().isPresent()
            && !ceremony.getConfirmers().contains(trustee.index())
            && !ceremony.getRemovedDealers().contains(trustee.index()),
        trustee.isMixer() ? null : isVoting(trustee),
        duplicatedTrustees.contains(trustee)
            || findPeer(trustee).filter(BoardStatus.PeerStatus::hasDuplicateKey).isPresent(),
        trustee.isMixer() ? null : lacksBlobs(trustee),
        report.map(NodeReport::linkRateMbps).orElse(null));
  }

  private List<Margin> listMargins() {
    Manifest manifest = snapshot.manifest();
    ReplicaClocks clocks = new ReplicaClocks(manifest, replicaIndex, board);
    List<Margin> margins = new ArrayList<>();
    margins.add(
        countMembers(
            Threshold.VOTING,
            manifest.getCommittee(Role.REPLICA),
            manifest.getLogIdentity().getQuorumSize(),
            replica ->
                isVoting(replica)
                    && servesBlobs(replica)
                    && clocks.findProblem(replica).isEmpty()));
    for (Role role : List.of(Role.REPLICA, Role.MIXER)) {
      Committee committee = manifest.getCommittee(role);
      if (snapshot.getCeremony(role).getKey().isEmpty()) {
        margins.add(
            countMembers(
                Threshold.CEREMONY, committee, committee.ceremonyFloor(), this::canConfirm));
      }
      if (snapshot.getSealedListHash().isEmpty()) {
        margins.add(
            countMembers(Threshold.SHUFFLE, committee, committee.shuffleFloor(), this::canShuffle));
      }
      margins.add(
          countMembers(Threshold.DECRYPTION, committee, committee.threshold(), this::canDecrypt));
    }
    return margins;
  }

  private static Margin countMembers(
      Threshold threshold,
      Committee committee,
      int requiredCount,
      Predicate<TrusteeId> isAvailable) {
    return new Margin(
        threshold,
        committee.role(),
        (int) committee.getMembers().stream().filter(isAvailable).count(),
        requiredCount,
        committee.size());
  }

  private boolean isVoting(TrusteeId replica) {
    return replica.index() == replicaIndex
        ? board.participation() == Participation.VOTING
        : findPeer(replica).filter(BoardStatus.PeerStatus::canVote).isPresent();
  }

  /** A blob needs the acknowledgements of a quorum, which come from the node listeners. */
  private boolean servesBlobs(TrusteeId replica) {
    return getObservation(replica).result().report().isPresent() && !lacksBlobs(replica);
  }

  /** Such a replica votes, but is no spare: its peers may hold the last copies of a blob. */
  private boolean lacksBlobs(TrusteeId replica) {
    return getObservation(replica).result().report().map(NodeReport::lacksBlobs).orElse(false);
  }

  private Optional<BoardStatus.PeerStatus> findPeer(TrusteeId trustee) {
    return board.peers().stream()
        .filter(peer -> TrusteeId.ofReplica(peer.replicaIndex()).equals(trustee))
        .findFirst();
  }

  private boolean canConfirm(TrusteeId trustee) {
    Ceremony ceremony = snapshot.getCeremony(trustee.role());
    return ceremony.getConfirmers().contains(trustee.index())
        || (isReady(trustee) && !ceremony.getRemovedDealers().contains(trustee.index()));
  }

  private boolean canShuffle(TrusteeId trustee) {
    CascadeStatus status =
        snapshot.cascade().map(cascade -> cascade.getStatus(trustee)).orElse(CascadeStatus.ABSENT);
    return switch (status) {
      case ACCEPTED, UNDER_REVIEW -> true;
      case EXCLUDED, OUT_OF_ATTEMPTS -> false;
      case ABSENT, READY, LEASED ->
          isReady(trustee)
              && snapshot
                  .findCommitment(trustee)
                  .filter(review -> review.status() == ReviewStatus.REJECTED)
                  .isEmpty();
    };
  }

  private boolean canDecrypt(TrusteeId trustee) {
    return isReady(trustee) && !snapshot.getCeremony(trustee.role()).hasLostShare(trustee.index());
  }

  private boolean isReady(TrusteeId trustee) {
    return getObservation(trustee).result().state() == Health.State.READY;
  }

  private Observation getObservation(TrusteeId trustee) {
    return Objects.requireNonNull(observations.get(trustee));
  }
}
