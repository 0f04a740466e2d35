package org.mixvote.trustee.slice;

import java.util.concurrent.CompletableFuture;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.TrusteeId;

/** Carries {@link SliceRequest}s between trustees. Thread-safe; no method blocks. */
public interface SliceExchange {
  /** Answers the requests of authenticated trustees. */
  @FunctionalInterface
  interface Handler {
    CompletableFuture<byte[]> handleRequest(TrusteeId sender, SliceRequest request);
  }

  /** Returns the size of the shortest sealed list that is decrypted in slices. */
  int getMinimumBallotCount();

  /**
   * Releases this trustee's decryption share of the list {@code listHash}. Until this call requests
   * wait, and nothing can answer them.
   */
  void serveRequests(Hash listHash, Handler handler);

  /** Returns the answer of {@code peer}, which may be this trustee. Cancelling it aborts it. */
  CompletableFuture<byte[]> sendRequest(TrusteeId peer, SliceRequest request, int maximumByteCount);
}
