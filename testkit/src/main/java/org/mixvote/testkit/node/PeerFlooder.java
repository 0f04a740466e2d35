package org.mixvote.testkit.node;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.mixvote.board.environment.ReplicaHost;
import org.mixvote.board.message.BlockRequest;
import org.mixvote.board.message.EntryBatch;
import org.mixvote.board.message.Forward;
import org.mixvote.board.message.Heartbeat;
import org.mixvote.board.message.Message;
import org.mixvote.board.message.Vote;
import org.mixvote.board.message.VoteStatement;
import org.mixvote.board.state.Entry;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.BallotDraft;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.crypto.dkg.Deal;
import org.mixvote.crypto.schnorr.SchnorrProof;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.DealMessage;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;
import org.mixvote.testkit.fault.Fault;
import org.mixvote.testkit.fault.FaultMode;
import org.mixvote.tlog.ReplicaSignature;

/** Floods the other replicas with messages that cost them far more than the sender. */
final class PeerFlooder {
  private static final long INTERVAL_MILLIS = 20;
  private static final int COMMITMENT_COUNT = 1000;
  private static final int DEAL_COUNT = 8;
  private static final int BALLOT_COUNT = 256;
  private static final int VOTE_COUNT = 100;

  private final ReplicaHost host;
  private final NodeContext context;
  private final Map<FaultMode, Supplier<List<Message>>> factories =
      Map.of(
          FaultMode.FLOOD_TINY_ENTRIES,
              () -> repeatEntry(new byte[] {Byte.MAX_VALUE}, EntryBatch.MAXIMUM_ENTRY_COUNT),
          FaultMode.FLOOD_INVALID_DEALS, () -> repeatEntry(createInvalidDeal(), DEAL_COUNT),
          FaultMode.FLOOD_UNLISTED_BALLOTS, this::createUnlistedBallots,
          FaultMode.FLOOD_FORGED_VOTES, this::createForgedVotes,
          FaultMode.FLOOD_BLOCK_REQUESTS, () -> List.of(new BlockRequest(0)));
  private final Map<Fault, List<Message>> floods = new HashMap<>();
  private volatile long height;

  PeerFlooder(ReplicaHost host, NodeContext context) {
    this.host = host;
    this.context = context;
  }

  void start() {
    Thread.ofPlatform().name("peer-flood").daemon().start(this::sendFloods);
  }

  void observeSentMessage(Message message) {
    if (message instanceof Heartbeat heartbeat) {
      height = heartbeat.height();
    }
  }

  private void sendFloods() {
    while (true) {
      factories.forEach(
          (mode, factory) ->
              context.getHarness().findFault(mode).ifPresent(fault -> sendFlood(fault, factory)));
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(INTERVAL_MILLIS));
    }
  }

  private void sendFlood(Fault fault, Supplier<List<Message>> factory) {
    List<Message> earlier = floods.get(fault);
    // Votes are checked only at the current height.
    List<Message> flood =
        earlier == null || fault.mode() == FaultMode.FLOOD_FORGED_VOTES ? factory.get() : earlier;
    floods.put(fault, flood);
    flood.forEach(host::broadcastMessage);
    if (earlier == null) {
      context.getHarness().confirmFault(fault);
    }
  }

  /** Its signature is valid, so a receiver decompresses all its points. */
  private byte[] createInvalidDeal() {
    SchnorrProof proof = new SchnorrProof(Point.GENERATOR, Scalar.ONE);
    Deal deal =
        new Deal(
            Collections.nCopies(COMMITMENT_COUNT, Point.GENERATOR),
            Point.GENERATOR,
            List.of(),
            proof,
            proof);
    Manifest manifest = context.getManifest();
    return TrusteeEntry.sign(
            manifest, manifest.getElectionId(), context.getKey(), new DealMessage(deal))
        .toEntry();
  }

  /** Their proofs are valid, but their credential is not on the roll. */
  private List<Message> createUnlistedBallots() {
    BallotDraft draft =
        BallotDraft.encrypt(
            context.getSnapshot().getBallotContext().orElseThrow(), Point.GENERATOR);
    Hash nonce = context.getManifest().getElectionId();
    CredentialKey credential =
        CredentialKey.derive(
            nonce, 0, List.of(VoterCode.derive(context.getKey().getSeed(), nonce, 0, 0)));
    List<Entry> ballots =
        IntStream.range(0, BALLOT_COUNT)
            .mapToObj(
                index ->
                    Entry.of(
                        new BallotEntry(draft.sign(index, credential, Optional.empty())).toEntry()))
            .toList();
    return List.of(new Forward(true, ballots));
  }

  private List<Message> createForgedVotes() {
    ReplicaSignature signature =
        new ReplicaSignature(
            context.getSelf().index(), context.getKey().getSigningKey().sign(new byte[1]));
    return Collections.nCopies(
        VOTE_COUNT, new Vote(VoteStatement.ofRoundChange(height, 1, Optional.empty()), signature));
  }

  private static List<Message> repeatEntry(byte[] entry, int count) {
    return List.of(new Forward(true, Collections.nCopies(count, Entry.of(entry))));
  }
}
