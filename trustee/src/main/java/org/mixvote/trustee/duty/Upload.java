package org.mixvote.trustee.duty;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;

/** A blob in transit to the replicas. Closing abandons it unless a quorum has stored it. */
public final class Upload implements AutoCloseable {
  private static final long RECHECK_INTERVAL_MS = 100;

  private final DutyContext context;
  private final BlobReference reference;
  private final CompletableFuture<StoredBlob> outcome;

  Upload(DutyContext context, Blob blob) throws InterruptedException {
    this.context = context;
    this.reference = blob.getReference();
    this.outcome = context.publisher().uploadBlob(blob);
  }

  public Upload(DutyContext context, RecordSource records) throws InterruptedException {
    this(context, BlobRecords.toBlob(records));
  }

  /** Waits for a quorum of acknowledgements, for as long as the state allows this upload. */
  public StoredBlob awaitStorage() throws IOException, InterruptedException {
    return awaitStorage(() -> {});
  }

  /** Like {@link #awaitStorage()}, but also ends when {@code cancellationCheck} throws. */
  StoredBlob awaitStorage(Runnable cancellationCheck) throws IOException, InterruptedException {
    while (true) {
      try {
        StoredBlob stored = outcome.get(RECHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
        context.publisher().recordAcknowledgements(reference);
        return stored;
      } catch (ExecutionException exception) {
        throw new IOException(
            "upload of blob " + reference.id() + " failed: " + exception.getCause(), exception);
      } catch (TimeoutException exception) {
        cancellationCheck.run();
        if (!context.getNewestSnapshot().allowsUpload(context.self(), reference)) {
          throw new IOException("the board no longer expects blob " + reference.id(), exception);
        }
      }
    }
  }

  @Override
  public void close() {
    if (!outcome.isDone()) {
      outcome.cancel(false);
    }
  }
}
