package org.mixvote.trustee.pipeline;

import java.io.IOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;

/**
 * What a trustee knows of the shuffle of one lease: its entry, its decoded output and the finding.
 *
 * <p>The monitor is held while the output is decoded, so that concurrent callers share the result.
 * Cancelling and releasing never block.
 */
final class CascadeStep {
  private record Output(BlobReference reference, ListHandle list) {}

  private final Lease lease;
  private final BlobReader blobs;
  private final Function<RecordSource, ListHandle> decoder;
  private volatile StepStatus status = StepStatus.OPEN;
  private volatile Optional<Logged<ShuffleMessage>> entry = Optional.empty();
  private volatile Optional<VerificationException> defect = Optional.empty();
  private volatile @Nullable Output output;
  private final StepSums sums = new StepSums(this);

  CascadeStep(Lease lease, BlobReader blobs, Function<RecordSource, ListHandle> decoder) {
    this.decoder = decoder;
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

  boolean hasDefect() {
    return status == StepStatus.CHECKED && defect.isPresent();
  }

  /** Tells whether verifying {@code blob} can still contribute to this step's finding. */
  boolean needsBlob(BlobReference blob) {
    return isOpen() && (entry.isEmpty() || namesBlob(blob));
  }

  boolean namesBlob(BlobReference blob) {
    return getMessage().getBlobs().stream().anyMatch(logged -> logged.reference().equals(blob));
  }

  /** Returns the logged output. It does not need the holder's commitment. */
  ListHandle getOutputList() {
    return decodeList(
        getMessage().output().reference(), reference -> BlobRecords.open(blobs, reference));
  }

  /** Decodes {@code output} as it arrives, for as long as this step needs it. */
  ListHandle decodeAnnouncedList(BlobReference output) {
    return decodeList(output, this::openRecords);
  }

  Optional<DecodedOutput> findDecodedOutput() {
    return Optional.ofNullable(output)
        .map(decoded -> new DecodedOutput(decoded.reference().id(), decoded.list()));
  }

  StepSums getSums() {
    return sums;
  }

  /**
   * Returns the review of this step's entry in {@code snapshot}, unless it is voided or not logged.
   */
  Optional<Review<ShuffleMessage>> findReview(ElectionSnapshot snapshot) {
    return snapshot
        .cascade()
        .flatMap(cascade -> cascade.findShuffle(lease.holder()))
        .filter(review -> lease.isCompletedBy(review.entry()));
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

  void recordOutput(BlobReference reference, ListHandle list) {
    output = new Output(reference, list);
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
    sums.releaseAll();
  }

  private Optional<ListHandle> findOutput(BlobReference reference) {
    return Optional.ofNullable(output)
        .filter(decoded -> decoded.reference().equals(reference))
        .map(Output::list);
  }

  private ListHandle decodeList(
      BlobReference reference, Function<BlobReference, RecordSource> opener) {
    return findOutput(reference).orElseGet(() -> decodeListOnce(reference, opener));
  }

  private synchronized ListHandle decodeListOnce(
      BlobReference reference, Function<BlobReference, RecordSource> opener) {
    ListHandle list = findOutput(reference).orElseGet(() -> decoder.apply(opener.apply(reference)));
    recordOutput(reference, list);
    return list;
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
