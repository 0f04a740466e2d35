package org.mixvote.trustee.pipeline;

import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.BatchedInput;
import org.mixvote.crypto.shuffle.DeferredSums;
import org.mixvote.crypto.shuffle.ReplySums;
import org.mixvote.crypto.shuffle.ShuffleVerifier;
import org.mixvote.tlog.blob.BlobReference;

/**
 * The statement and the partial sums of one Terelius-Wikström step. Each is stored with the values
 * on which it depends, so work on an announcement is reused only if the logged entry agrees with
 * it.
 */
final class StepSums {
  private record Statement(BlobReference output, ShuffleVerifier verifier) {}

  private record InputTerms(DeferredSums deferred, BatchedInput sums) {}

  private record ReplyKey(BlobReference output, BlobReference reply, DeferredSums deferred) {}

  private record ReplyTerms(ReplyKey key, ReplySums sums) {}

  private final CascadeStep step;
  private volatile @Nullable Statement statement;
  private volatile @Nullable InputTerms inputTerms;
  private volatile @Nullable ReplyTerms replyTerms;

  StepSums(CascadeStep step) {
    this.step = step;
  }

  /** Returns the statement with the list {@code output}, which {@code decoder} reads once. */
  ShuffleVerifier decodeStatement(
      BlobReference output, Function<RecordSource, ShuffleVerifier> decoder) {
    synchronized (step) {
      Statement known = statement;
      if (known == null || !known.output().equals(output)) {
        known = new Statement(output, decoder.apply(step.openRecords(output)));
        statement = known;
        step.recordOutput(output, known.verifier().getOutput());
      }
      return known.verifier();
    }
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
      terms = new ReplyTerms(key, factory.apply(step.openRecords(reply)));
      replyTerms = terms;
    }
    return terms.sums();
  }

  /** Frees everything. A running check still completes. */
  void releaseAll() {
    statement = null;
    inputTerms = null;
    replyTerms = null;
  }
}
