package org.mixvote.trustee.pipeline;

import java.io.IOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.BatchedInput;
import org.mixvote.crypto.shuffle.DeferredSums;
import org.mixvote.crypto.shuffle.ReplySums;
import org.mixvote.crypto.shuffle.ShuffleVerifier;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;

/**
 * Everything that a trustee computes for the shuffle of one lease: the statement, the sums over the
 * input and over the reply, and the finding. Each is stored with the values on which it depends, so
 * work on an announcement is reused only if the logged entry agrees with it.
 *
 * <p>The monitor is held while the output is decoded, so that concurrent callers share the result.
 * Only {@link StepVerifier} computes sums. Cancelling and releasing never block.
 */
final class CascadeStep {
  /** {@code statement} is absent if only the list was requested, or the step is no longer open. */
  private record Output(
      BlobReference reference, CiphertextList list, @Nullable ShuffleVerifier statement) {}

  private record InputTerms(DeferredSums deferred, BatchedInput sums) {}

  private record ReplyKey(BlobReference output, BlobReference reply, DeferredSums deferred) {}

  private record ReplyTerms(ReplyKey key, ReplySums sums) {}

  private final Lease lease;
  private final BlobReader blobs;
  private volatile StepStatus status = StepStatus.OPEN;
  private volatile Optional<Logged<ShuffleMessage>> entry = Optional.empty();
  private volatile Optional<VerificationException> defect = Optional.empty();
  private volatile @Nullable Output output;
  private volatile @Nullable InputTerms inputTerms;
  private volatile @Nullable ReplyTerms replyTerms;

  CascadeStep(Lease lease, BlobReader blobs) {
    this.lease = lease;
    this.blobs = blobs;
  }

  Lease getLease() {
    return lease;
  }

  StepStatus getStatus() {
    return status;
  }

  boolean isOpen() {
    return status == StepStatus.OPEN;
  }

  Optional<Logged<ShuffleMessage>> findEntry() {
    return entry;
  }

  Logged<ShuffleMessage> getEntry() {
    return entry.orElseThrow();
  }

  ShuffleMessage getMessage() {
    return getEntry().message();
  }

  /** Returns the defect of a checked step, or nothing if it is valid. */
  Optional<VerificationException> getFinding() {
    if (status != StepStatus.CHECKED) {
      throw new IllegalStateException(
          "the step of %s has status %s, expected CHECKED".formatted(lease.holder(), status));
    }
    return defect;
  }

  /** Tells whether verifying {@code blob} can still contribute to this step's finding. */
  boolean needsBlob(BlobReference blob) {
    return isOpen()
        && (entry.isEmpty()
            || getMessage().getBlobs().stream()
                .anyMatch(logged -> logged.reference().equals(blob)));
  }

  /** Returns the logged output. It does not need the holder's commitment. */
  CiphertextList getOutputList() {
    BlobReference reference = getMessage().output().reference();
    return findOutput(reference).orElseGet(() -> decodeList(reference)).list();
  }

  /** Returns the statement with the output {@code reference}, which {@code decoder} reads once. */
  synchronized ShuffleVerifier decodeStatement(
      BlobReference reference, Function<RecordSource, ShuffleVerifier> decoder) {
    ShuffleVerifier statement = findOutput(reference).map(Output::statement).orElse(null);
    if (statement == null) {
      statement = decoder.apply(openRecords(reference));
      output = new Output(reference, statement.getOutput(), statement);
    }
    return statement;
  }

  BatchedInput getInputSums(Hash seed, DeferredSums deferred, Supplier<BatchedInput> computation) {
    InputTerms terms = inputTerms;
    if (terms == null || !terms.sums().seed().equals(seed) || !terms.deferred().equals(deferred)) {
      terms = new InputTerms(deferred, computation.get());
      inputTerms = terms;
    }
    return terms.sums();
  }

  /** Returns the sums over {@code reply}, with the segments that earlier callers have computed. */
  ReplySums getReplySums(
      BlobReference outputReference,
      BlobReference reply,
      DeferredSums deferred,
      Function<RecordSource, ReplySums> factory) {
    ReplyKey key = new ReplyKey(outputReference, reply, deferred);
    ReplyTerms terms = replyTerms;
    if (terms == null || !terms.key().equals(key)) {
      terms = new ReplyTerms(key, factory.apply(openRecords(reply)));
      replyTerms = terms;
    }
    return terms.sums();
  }

  /** Returns records whose reads fail as soon as {@link #needsBlob} is false. */
  RecordSource openRecords(BlobReference reference) {
    return BlobRecords.open(
        _ -> new CancellableBlob(blobs.openBlob(reference), () -> !needsBlob(reference)),
        reference);
  }

  void recordEntry(Logged<ShuffleMessage> loggedEntry) {
    entry = Optional.of(loggedEntry);
  }

  void recordFinding(Optional<VerificationException> foundDefect) {
    defect = foundDefect;
    endWork(StepStatus.CHECKED);
  }

  void recordDeferral() {
    endWork(StepStatus.DEFERRED);
  }

  /** Stops running work at its next chunk or segment, and frees all results. */
  void cancelWork() {
    endWork(StepStatus.CANCELLED);
    releaseOutput();
  }

  void releaseOutput() {
    output = null;
  }

  private void endWork(StepStatus nextStatus) {
    status = nextStatus;
    releaseSums();
  }

  /** Frees the statement and the sums. A running check still completes. */
  void releaseSums() {
    inputTerms = null;
    replyTerms = null;
    Output decoded = output;
    if (decoded != null) {
      output = new Output(decoded.reference(), decoded.list(), null);
    }
  }

  private Optional<Output> findOutput(BlobReference reference) {
    return Optional.ofNullable(output).filter(decoded -> decoded.reference().equals(reference));
  }

  private synchronized Output decodeList(BlobReference reference) {
    Output decoded =
        findOutput(reference)
            .orElseGet(
                () ->
                    new Output(
                        reference,
                        CiphertextList.decode(BlobRecords.open(blobs, reference)),
                        null));
    output = decoded;
    return decoded;
  }

  private record CancellableBlob(Blob blob, BooleanSupplier isCancelled) implements Blob {
    @Override
    public BlobDescriptor getDescriptor() {
      return blob.getDescriptor();
    }

    @Override
    public byte[] readChunk(int chunkIndex) throws IOException {
      if (isCancelled.getAsBoolean()) {
        throw new IOException("the step no longer needs blob " + getReference().id());
      }
      return blob.readChunk(chunkIndex);
    }
  }
}
