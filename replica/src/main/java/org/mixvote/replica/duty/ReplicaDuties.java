package org.mixvote.replica.duty;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.mixvote.election.entry.VerdictSubject;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.Phase;
import org.mixvote.trustee.Trustee;
import org.mixvote.trustee.TrusteeDecorator;
import org.mixvote.trustee.TrusteeOptions;
import org.mixvote.trustee.duty.Duty;
import org.mixvote.trustee.duty.DutyContext;
import org.mixvote.trustee.node.HeartbeatChannel;
import org.mixvote.trustee.node.TrusteeNode;

/**
 * A replica's trustee, which also posts verdicts and the result. An alarm stops these duties only,
 * so that the board keeps serving the evidence.
 */
public final class ReplicaDuties implements AutoCloseable {
  private final Trustee trustee;
  private final HeartbeatChannel heartbeatChannel;
  private final AtomicBoolean hasCheckedShares;

  private ReplicaDuties(
      Trustee trustee, HeartbeatChannel heartbeatChannel, AtomicBoolean hasCheckedShares) {
    this.trustee = trustee;
    this.heartbeatChannel = heartbeatChannel;
    this.hasCheckedShares = hasCheckedShares;
  }

  /** Creates the policy of a replica that is starting, on the system's monotonic clock. */
  public static LeasePolicy createLeasePolicy(Manifest manifest) {
    return new LeasePolicy(
        manifest, HeartbeatRoute.createExtensions(manifest), OverdueDuty::readClockMs);
  }

  /** Starts the duties, which keep their files in {@code directory}. */
  public static ReplicaDuties start(
      Vertx vertx,
      Manifest manifest,
      AddressSource addresses,
      KeyFile key,
      Path directory,
      LocalBoard board,
      LeasePolicy policy,
      TrusteeDecorator decorator)
      throws IOException {

    AtomicBoolean hasCheckedShares = new AtomicBoolean();
    TrusteeOptions options =
        new TrusteeOptions(
            manifest,
            key,
            directory,
            decorator,
            context -> createDuties(context, board, policy, hasCheckedShares::set),
            policy::mayReplaceMixers,
            policy::isLeaseSuspended,
            /* hasSlowLink= */ () -> false);
    Trustee trustee = TrusteeNode.startTrustee(vertx, addresses, options, board);
    return new ReplicaDuties(
        trustee,
        HeartbeatPoller.startPolling(
            vertx, manifest, addresses, key, () -> isMixing(trustee), policy.getHeartbeats()),
        hasCheckedShares);
  }

  private static boolean isMixing(Trustee trustee) {
    return trustee
        .findNewestSnapshot()
        .filter(snapshot -> snapshot.getPhase() == Phase.MIXING)
        .isPresent();
  }

  /** Creates the duties, by name, that a replica has and a mixer has not. */
  public static Map<String, Duty> createDuties(
      DutyContext context,
      LocalBoard board,
      LeasePolicy policy,
      Consumer<Boolean> shareCheckListener) {
    ReceivedShares receivedShares = new ReceivedShares(board);
    ShardPublisher shardPublisher = new ShardPublisher(context, board);
    return Map.of(
        "commitment-verdicts",
        new VerdictDuty(context, VerdictSubject.COMMITMENT),
        "shuffle-verdicts",
        new VerdictDuty(context, VerdictSubject.SHUFFLE),
        "overdue",
        new OverdueDuty(context, board, policy),
        "combination",
        new CombinationDuty(context, receivedShares),
        "slice-collection",
        shardPublisher::publishOwnShard,
        "shard-takeover",
        new ShardTakeoverDuty(context, board, shardPublisher),
        "plaintext-recovery",
        new PlaintextRecoveryDuty(context, receivedShares),
        "accusations",
        new AccusationDuty(context, receivedShares, shareCheckListener),
        "result",
        new ResultDuty(context));
  }

  public Trustee getTrustee() {
    return trustee;
  }

  /** Tells whether the election has ended, and the log names each sender of an invalid shard. */
  public boolean hasCheckedShares() {
    return hasCheckedShares.get()
        || trustee.findNewestSnapshot().filter(ElectionSnapshot::isCancelled).isPresent();
  }

  @Override
  public void close() {
    heartbeatChannel.close();
    trustee.close();
  }
}
