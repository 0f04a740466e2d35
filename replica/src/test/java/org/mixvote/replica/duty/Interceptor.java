package org.mixvote.replica.duty;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.crypto.decryption.AggregateDecryption;
import org.mixvote.crypto.decryption.AggregateShare;
import org.mixvote.crypto.decryption.ProvenShare;
import org.mixvote.crypto.dkg.Complaint;
import org.mixvote.crypto.dkg.Deal;
import org.mixvote.crypto.dkg.VerifiableShare;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.ProvenCommitment;
import org.mixvote.crypto.shuffle.ShuffleFactors;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.trustee.TrusteeDecorator;
import org.mixvote.trustee.board.BoardView;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.prover.ShuffleDraft;
import org.mixvote.trustee.prover.ShuffleSecrets;
import org.mixvote.trustee.prover.TrusteeProver;
import org.mixvote.trustee.relay.Announcements;
import org.mixvote.trustee.relay.BlobRelay;
import org.mixvote.trustee.slice.SliceExchange;

/** Records what one trustee computes and sends, and applies the faults that a test sets. */
final class Interceptor {
  final List<TrusteeMessage> messages = new CopyOnWriteArrayList<>();
  final List<BlobReference> uploads = new CopyOnWriteArrayList<>();
  final List<Integer> shuffleGenerations = new CopyOnWriteArrayList<>();
  final List<BlobReference> earlySends = new CopyOnWriteArrayList<>();
  final List<Hash> previews = new CopyOnWriteArrayList<>();
  final AtomicInteger proofCount = new AtomicInteger();
  final AtomicInteger decryptionCount = new AtomicInteger();

  volatile Predicate<TrusteeMessage> isWithheld = _ -> false;
  volatile Optional<BlobReference> announcedOutput = Optional.empty();
  volatile Optional<BlobReference> announcedReply = Optional.empty();
  volatile Optional<Announcements> openAnnouncements = Optional.empty();
  volatile Optional<BlobRelay> relay = Optional.empty();
  volatile UnaryOperator<BlobReader> readerDecorator = UnaryOperator.identity();

  volatile BooleanSupplier isTransferFailing = () -> false;
  volatile CompletableFuture<?> uploadRelease = CompletableFuture.allOf();
  volatile CompletableFuture<?> shardRelease = CompletableFuture.allOf();
  volatile UnaryOperator<TrusteeMessage> messageFault = UnaryOperator.identity();
  volatile UnaryOperator<ShuffleDraft.Proof> proofFault = UnaryOperator.identity();
  volatile UnaryOperator<CiphertextList> inputFault = UnaryOperator.identity();
  volatile UnaryOperator<CiphertextList> shareInputFault = list -> inputFault.apply(list);

  TrusteeDecorator toDecorator() {
    return new TrusteeDecorator(InterceptedBoard::new, InterceptedProver::new);
  }

  <M> List<M> getMessages(Class<M> type) {
    return messages.stream().filter(type::isInstance).map(type::cast).distinct().toList();
  }

  private final class InterceptedBoard implements TrusteeBoard {
    private final TrusteeBoard board;

    InterceptedBoard(TrusteeBoard board) {
      this.board = board;
    }

    @Override
    public BoardView awaitView(long knownLogSize) throws IOException, InterruptedException {
      BoardView view = board.awaitView(knownLogSize);
      relay.ifPresent(present -> present.recordSnapshot(view.snapshot()));
      return view;
    }

    @Override
    public CompletableFuture<?> submitMessage(TrusteeMessage message) {
      messages.add(message);
      return isWithheld.test(message)
          ? CompletableFuture.failedFuture(new IOException("injected submission failure"))
          : board.submitMessage(messageFault.apply(message));
    }

    @Override
    public CompletableFuture<StoredBlob> uploadBlob(Blob blob) {
      CompletableFuture<?> release = uploadRelease;
      uploads.add(blob.getReference());
      return isTransferFailing.getAsBoolean()
          ? CompletableFuture.failedFuture(new IOException("injected upload failure"))
          : release.thenCompose(_ -> board.uploadBlob(blob));
    }

    @Override
    public boolean isBlobStored(BlobReference reference) throws IOException {
      return board.isBlobStored(reference);
    }

    @Override
    public CompletableFuture<?> sendBlob(int replicaIndex, Blob blob) {
      return isTransferFailing.getAsBoolean()
          ? CompletableFuture.failedFuture(new IOException("injected upload failure"))
          : shardRelease.thenCompose(_ -> board.sendBlob(replicaIndex, blob)).copy();
    }

    @Override
    public Blob openBlob(BlobReference reference) throws IOException {
      if (isTransferFailing.getAsBoolean()) {
        throw new IOException("injected read failure");
      }
      return readerDecorator.apply(board).openBlob(reference);
    }

    @Override
    public Announcements getAnnouncements(Lease lease) {
      return relay
          .map(present -> present.getAnnouncements(lease))
          .or(() -> openAnnouncements)
          .orElseGet(
              () ->
                  Announcements.ofEndedLease(
                      Stream.concat(announcedOutput.stream(), announcedReply.stream()).toList()));
    }

    @Override
    public void announceSeed(Hash seed) {
      board.announceSeed(seed);
    }

    @Override
    public void previewOutput(TrusteeId successor, Hash outputHash) {
      previews.add(outputHash);
    }

    @Override
    public void sendAhead(Hash inputHash, Blob blob) {
      earlySends.add(blob.getReference());
    }

    @Override
    public SliceExchange getSliceExchange() {
      return board.getSliceExchange();
    }

    @Override
    public Hash readRoot(long size, CertifiedCheckpoint checkpoint) throws IOException {
      return board.readRoot(size, checkpoint);
    }
  }

  private final class InterceptedProver implements TrusteeProver {
    private final TrusteeProver prover;

    InterceptedProver(TrusteeProver prover) {
      this.prover = prover;
    }

    @Override
    public Deal createDeal() {
      return prover.createDeal();
    }

    @Override
    public VerifiableShare createVerifiableShare(int recipientIndex) {
      return prover.createVerifiableShare(recipientIndex);
    }

    @Override
    public List<Complaint> createComplaints(Map<Integer, Deal> deals) {
      return prover.createComplaints(deals);
    }

    @Override
    public ProvenCommitment proveCommitment() {
      return prover.proveCommitment();
    }

    @Override
    public ShuffleFactors precomputeFactors(Point electionKey, int generation) {
      return prover.precomputeFactors(electionKey, generation);
    }

    @Override
    public RecordSource createKeepList(int ballotCount) {
      return prover.createKeepList(ballotCount);
    }

    @Override
    public ShuffleDraft shuffleList(ShuffleSecrets secrets, ListHandle input) {
      ShuffleDraft draft = prover.shuffleList(secrets, inputFault.apply(input.readAll()));
      return new ShuffleDraft(
          draft.output(),
          draft.seed(),
          outputHash -> {
            ShuffleDraft.Proof proof = proofFault.apply(draft.prover().apply(outputHash));
            if (secrets instanceof ShuffleSecrets.TereliusWikstrom(ShuffleFactors factors)) {
              shuffleGenerations.add(factors.getGeneration());
            }
            proofCount.incrementAndGet();
            return proof;
          });
    }

    @Override
    public Optional<PointArray> computeSharePoints(
        Ceremony ceremony, ListHandle list, IndexRange range) {
      decryptionCount.incrementAndGet();
      return prover.computeSharePoints(ceremony, shareInputFault.apply(list.readAll()), range);
    }

    @Override
    public ProvenShare proveShare(
        Ceremony ceremony, ListHandle sealedList, IndexRange shard, RecordSource points) {
      return prover.proveShare(
          ceremony, shareInputFault.apply(sealedList.readAll()), shard, points);
    }

    @Override
    public Optional<AggregateShare> createAggregateShare(
        Ceremony ceremony, AggregateDecryption aggregate) {
      decryptionCount.incrementAndGet();
      return prover.createAggregateShare(ceremony, aggregate);
    }
  }
}
