package org.mixvote.replica.api;

import java.util.List;
import java.util.concurrent.ExecutorService;
import org.mixvote.transport.BoundedExecutors;
import org.mixvote.transport.admission.FairExecutor;

/**
 * One bounded pool for each class of request, so that a flood of one class cannot queue ahead of
 * another.
 *
 * @param admission looks up submitted ballots and checks the state's rules
 * @param verification checks ballots' cryptography
 * @param receipts builds the receipts of newly logged entries
 * @param credentials answers the single-credential lookups that precede a ballot
 * @param lookups answers retries, refusals and all other lookups
 * @param trusteeEntries verifies the entries that arrive on the node listener
 * @param publicEntries verifies the entries of operators and registrars
 * @param status builds the status document
 */
record ApiExecutors(
    FairExecutor admission,
    ExecutorService verification,
    ExecutorService receipts,
    FairExecutor credentials,
    FairExecutor lookups,
    FairExecutor trusteeEntries,
    FairExecutor publicEntries,
    ExecutorService status)
    implements AutoCloseable {
  /** No pool takes more than a quarter of the processors. */
  static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);

  /** Larger than the limit on ballot requests, so that a logged ballot always gets its receipt. */
  private static final int BALLOT_QUEUE_CAPACITY = 2 * VoterRoutes.MAXIMUM_BALLOT_REQUEST_COUNT;

  private static final int LOOKUP_QUEUE_CAPACITY = 2048;

  static ApiExecutors create() {
    return new ApiExecutors(
        new FairExecutor("admission", THREAD_COUNT, BALLOT_QUEUE_CAPACITY),
        BoundedExecutors.create("ballot-verification", THREAD_COUNT, THREAD_COUNT),
        BoundedExecutors.create("receipt", THREAD_COUNT, BALLOT_QUEUE_CAPACITY),
        new FairExecutor("credential-lookup", THREAD_COUNT, LOOKUP_QUEUE_CAPACITY),
        new FairExecutor("lookup", THREAD_COUNT, LOOKUP_QUEUE_CAPACITY),
        new FairExecutor("trustee-entry", THREAD_COUNT, LOOKUP_QUEUE_CAPACITY),
        new FairExecutor("public-entry", 1, LOOKUP_QUEUE_CAPACITY),
        BoundedExecutors.create("status", 1, LOOKUP_QUEUE_CAPACITY));
  }

  /** Discards queued tasks and waits for running ones, which may be reading the board's storage. */
  @Override
  public void close() {
    List.of(admission, credentials, lookups, trusteeEntries, publicEntries)
        .forEach(FairExecutor::close);
    List<ExecutorService> executors = List.of(verification, receipts, status);
    executors.forEach(ExecutorService::shutdownNow);
    executors.forEach(ExecutorService::close);
  }
}
