package org.mixvote.replica.api;

import java.util.concurrent.CompletableFuture;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.replica.admission.EntryAdmission;
import org.mixvote.tlog.entry.LogEntries;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;

/** Accepts the entries that are not ballots: trustees' on the node listener, others in public. */
final class EntryRoutes {
  private static final String PATH = "/v1/entries";
  private static final int MAXIMUM_PUBLIC_ENTRY_BYTE_COUNT = 8192;
  private static final int MAXIMUM_PUBLIC_REQUEST_COUNT = 256;
  private static final int MAXIMUM_REQUEST_COUNT_PER_CLIENT = 16;

  private final EntryAdmission admission;
  private final AnswerBuilder answers;
  private final ApiExecutors executors;

  EntryRoutes(EntryAdmission admission, AnswerBuilder answers, ApiExecutors executors) {
    this.admission = admission;
    this.answers = answers;
    this.executors = executors;
  }

  void addPublicRoute(Router router, FreshnessGate gate) {
    router.addPost(
        PATH,
        MAXIMUM_PUBLIC_ENTRY_BYTE_COUNT,
        new RequestLimit(
            "public_entry", MAXIMUM_PUBLIC_REQUEST_COUNT, MAXIMUM_REQUEST_COUNT_PER_CLIENT),
        gate.guardHandler(
            RouteHandler.startOn(executors.publicEntries(), this::submitPublicEntry)));
  }

  void addNodeRoute(Router router, FreshnessGate gate, int trusteeCount) {
    router.addPost(
        PATH,
        LogEntries.MAXIMUM_BYTE_COUNT,
        new RequestLimit(
            "trustee_entry",
            trusteeCount * MAXIMUM_REQUEST_COUNT_PER_CLIENT,
            MAXIMUM_REQUEST_COUNT_PER_CLIENT),
        gate.guardHandler(RouteHandler.startOn(executors.trusteeEntries(), this::submitEntry)));
  }

  private CompletableFuture<Response> submitPublicEntry(Request request) {
    if (ElectionEntry.fromEntry(request.getBody()) instanceof TrusteeEntry) {
      throw new HttpStatusException(
          403, "wrong_listener", "trustees submit their entries to the node listener");
    }
    return submitEntry(request);
  }

  private CompletableFuture<Response> submitEntry(Request request) {
    if (ElectionEntry.fromEntry(request.getBody()) instanceof BallotEntry) {
      throw new MalformedDataException("ballots are submitted to /v1/ballots");
    }
    return admission
        .admitEntry(request.getBody())
        .thenCompose(logIndex -> answers.buildReceiptText(logIndex, executors.receipts()));
  }
}
