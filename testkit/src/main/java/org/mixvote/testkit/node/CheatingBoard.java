package org.mixvote.testkit.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.mixvote.common.Hash;
import org.mixvote.crypto.decryption.ProvenShare;
import org.mixvote.crypto.dkg.Complaint;
import org.mixvote.crypto.dkg.Deal;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.election.entry.ComplaintMessage;
import org.mixvote.election.entry.ConfirmationMessage;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.entry.ShareShard;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.entry.VerdictMessage;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.QuestionTally;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.testkit.fault.Fault;
import org.mixvote.testkit.fault.FaultMode;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.transport.Futures;
import org.mixvote.trustee.prover.ShuffleDraft;
import org.mixvote.trustee.slice.SliceExchange;

/** Falsifies or adds entries, and confirms each cheat once the board has answered it. */
final class CheatingBoard extends ForwardingBoard {

  private static final Duration KEY_POLL_INTERVAL = Duration.ofMillis(20);

  private final RecordingBoard recorder;
  private final Supplier<CheatingProver> prover;

  CheatingBoard(RecordingBoard recorder, NodeContext context, Supplier<CheatingProver> prover) {
    super(recorder, context);
    this.recorder = recorder;
    this.prover = prover;
  }

  @Override
  public CompletableFuture<?> submitMessage(TrusteeMessage message) {
    List<Fault> faults = new ArrayList<>();
    message
        .getBlobs()
        .forEach(blob -> faults.addAll(prover.get().listAppliedFaults(blob.reference())));
    if (message instanceof DecryptionShareMessage share) {
      faults.addAll(prover.get().listAppliedFaults(share.shards().getFirst().points()));
    }
    return submitWithCheats(message, mode -> harness.findFault(mode).map(faults::add).orElse(false))
        .whenCompleteAsync((_, _) -> faults.forEach(harness::confirmFault), BLOCKING_EXECUTOR);
  }

  @Override
  SliceExchange.Handler decorateSliceHandler(Hash listHash, SliceExchange.Handler handler) {
    harness.findFault(FaultMode.INVALID_DECRYPTION_SHARE).ifPresent(harness::confirmFault);
    return handler;
  }

  /** {@code selection} tells whether a mode is active, and if so counts it as applied. */
  private CompletableFuture<?> submitWithCheats(
      TrusteeMessage message, Predicate<FaultMode> selection) {
    if (message instanceof ShuffleMessage && selection.test(FaultMode.DECRYPT_UNMIXED_BALLOTS)) {
      sendUnmixedShare();
    }
    return switch (message) {
      case ConfirmationMessage _ when selection.test(FaultMode.FALSE_COMPLAINT) ->
          delegate
              .submitMessage(createFalseComplaint())
              .handle((_, _) -> message)
              .thenComposeAsync(delegate::submitMessage, BLOCKING_EXECUTOR);
      case ConfirmationMessage _ when selection.test(FaultMode.LATE_COMPLAINT) ->
          delegate
              .submitMessage(message)
              .thenCompose(_ -> Futures.callAsync(this::awaitLateComplaint, BLOCKING_EXECUTOR))
              .thenComposeAsync(delegate::submitMessage, BLOCKING_EXECUTOR);
      case ShuffleMessage shuffle when selection.test(FaultMode.EQUIVOCATE) ->
          submitTwoShuffles(shuffle);
      case VerdictMessage verdict when selection.test(FaultMode.FALSE_VERDICT) ->
          delegate.submitMessage(invertVerdict(verdict));
      case ResultMessage result when selection.test(FaultMode.FALSE_RESULT) ->
          delegate.submitMessage(invalidateAllBallots(result));
      default -> delegate.submitMessage(message);
    };
  }

  /** Accuses the first other dealer, with a valid proof of the disclosed share. */
  private ComplaintMessage createFalseComplaint() {
    TrusteeId self = context.getSelf();
    SequencedMap<Integer, Deal> deals = context.getSnapshot().getCeremony(self.role()).getDeals();
    Map.Entry<Integer, Deal> accused =
        deals.entrySet().stream()
            .filter(deal -> deal.getKey() != self.index())
            .findFirst()
            .orElseGet(deals::firstEntry);
    return createComplaint(accused.getKey(), accused.getValue());
  }

  /** Waits until both keys are confirmed, and accuses this trustee's own deal. */
  private ComplaintMessage awaitLateComplaint() throws InterruptedException {
    while (context.getSnapshot().getElectionKey().isEmpty()) {
      Thread.sleep(KEY_POLL_INTERVAL);
    }
    TrusteeId self = context.getSelf();
    return createComplaint(
        self.index(),
        Objects.requireNonNull(
            context.getSnapshot().getCeremony(self.role()).getDeals().get(self.index())));
  }

  private ComplaintMessage createComplaint(int dealerIndex, Deal deal) {
    TrusteeId self = context.getSelf();
    return new ComplaintMessage(
        Complaint.create(
            context.getManifest().getDkgParameters(self.role()),
            dealerIndex,
            deal,
            self.index(),
            context.getKey().getDecryptionKey()));
  }

  private static VerdictMessage invertVerdict(VerdictMessage verdict) {
    return new VerdictMessage(
        verdict.subject(),
        verdict.trustee(),
        verdict.entryHash(),
        verdict.isAcceptance() ? Optional.of("testkit.false_verdict") : Optional.empty());
  }

  private static ResultMessage invalidateAllBallots(ResultMessage result) {
    long ballotCount = result.tally().countedBallotCount();
    List<QuestionTally> questions =
        result.tally().questions().stream()
            .map(
                question ->
                    new QuestionTally(Collections.nCopies(question.choiceCounts().size(), 0L), 0))
            .toList();
    return new ResultMessage(result.listHash(), new Tally(ballotCount, ballotCount, questions));
  }

  private void sendUnmixedShare() {
    ElectionSnapshot snapshot = context.getSnapshot();
    List<ShareShard> shards = new ArrayList<>();
    for (IndexRange range : snapshot.getShards()) {
      ProvenShare share = prover.get().decryptUnmixedBallots(range);
      Blob points = BlobRecords.toBlob(share.share());
      var _ = delegate.sendBlob(shards.size(), points);
      shards.add(new ShareShard(points.getReference(), share.proof()));
    }
    var _ =
        delegate.submitMessage(
            new DecryptionShareMessage(
                snapshot.cascade().orElseThrow().getInput().getHash(), shards));
  }

  private CompletableFuture<?> submitTwoShuffles(ShuffleMessage first) {
    ShuffleDraft draft = prover.get().computeSecondShuffle();
    Blob list = BlobRecords.toBlob(draft.output());
    ShuffleDraft.Proof second = draft.prover().apply(list.getReference().id());
    return delegate
        .uploadBlob(list)
        .thenCombine(
            delegate.uploadBlob(BlobRecords.toBlob(second.reply())),
            (output, reply) ->
                new ShuffleMessage(
                    first.attempt(), first.inputHash(), output, reply, second.inline()))
        .thenAcceptAsync(
            message ->
                sendToAlternateReplicas(
                    List.of(recorder.recordEntry(first), recorder.recordEntry(message))),
            BLOCKING_EXECUTOR);
  }

  /** Sends replica i the entry i modulo the entry count. Throws unless one entry is logged. */
  private void sendToAlternateReplicas(List<byte[]> entries) {
    List<TrusteeId> replicas = context.getManifest().getCommittee(Role.REPLICA).getMembers();
    List<Throwable> failures =
        NodeRequests.postToAll(
            context,
            replicas,
            "/v1/entries",
            replica -> entries.get(replica.index() % entries.size()));
    if (failures.size() == replicas.size()) {
      throw new IllegalStateException("no replica logged either shuffle");
    }
  }
}
