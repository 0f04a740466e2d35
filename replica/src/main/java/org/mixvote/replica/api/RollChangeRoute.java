package org.mixvote.replica.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import org.mixvote.board.Board;
import org.mixvote.client.board.RollChangeReply;
import org.mixvote.common.ByteReader;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.RollChangeEntry;
import org.mixvote.election.json.Json;
import org.mixvote.replica.admission.EntryAdmission;
import org.mixvote.transport.admission.FairExecutor;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;

/** Submits a run of reissues and revocations in order, and answers each by itself. */
record RollChangeRoute(
    Board board,
    int replicaIndex,
    EntryAdmission admission,
    AnswerBuilder answers,
    FairExecutor executor) {
  private static final int MAXIMUM_REQUEST_COUNT = 32;
  private static final int MAXIMUM_REQUEST_COUNT_PER_CLIENT = 2;

  void addRoute(Router router, FreshnessGate gate) {
    router.addPost(
        RollChangeReply.PATH,
        RollChangeReply.MAXIMUM_BODY_BYTE_COUNT,
        new RequestLimit("roll_changes", MAXIMUM_REQUEST_COUNT, MAXIMUM_REQUEST_COUNT_PER_CLIENT),
        gate.guardHandler(RouteHandler.startOn(executor, this::submitEntries)));
  }

  private CompletableFuture<Response> submitEntries(Request request) {
    List<CompletableFuture<Long>> admissions =
        decodeEntries(request.getBody()).stream().map(admission::admitEntry).toList();
    Executor clientExecutor = executor.getExecutor(request.getClientId());
    return CompletableFuture.allOf(admissions.toArray(CompletableFuture[]::new))
        .handle((_, _) -> findEndIndex(admissions))
        .thenCompose(answers::awaitReceipts)
        .thenApplyAsync(
            receipts ->
                Response.ofJson(
                    Json.encode(
                        new RollChangeReply(
                            replicaIndex,
                            board.getStatus().leaderIndex(),
                            admissions.stream()
                                .map(result -> describeResult(result, receipts))
                                .toList()))),
            clientExecutor);
  }

  private static long findEndIndex(List<CompletableFuture<Long>> admissions) {
    return admissions.stream()
        .filter(result -> !result.isCompletedExceptionally())
        .mapToLong(result -> result.resultNow() + 1)
        .max()
        .orElse(0);
  }

  private static RollChangeReply.Result describeResult(
      CompletableFuture<Long> result, LongFunction<byte[]> receipts) {
    if (!result.isCompletedExceptionally()) {
      return new RollChangeReply.Result(
          new String(receipts.apply(result.resultNow()), UTF_8), null);
    }
    if (result.exceptionNow() instanceof HttpStatusException refusal) {
      return new RollChangeReply.Result(null, refusal.getErrorCode());
    }
    throw new CompletionException(result.exceptionNow());
  }

  private static List<byte[]> decodeEntries(byte[] body) {
    List<byte[]> entries =
        ByteReader.decodeFully(
            body,
            reader ->
                reader.readList(
                    RollChangeReply.MAXIMUM_ENTRY_COUNT,
                    element -> element.readSizedBytes(body.length)));
    int previousRollIndex = -1;
    for (byte[] entry : entries) {
      if (!(ElectionEntry.fromEntry(entry) instanceof RollChangeEntry change)
          || change.rollIndex() <= previousRollIndex) {
        throw new MalformedDataException(
            "expected only reissues and revocations, in ascending order of roll index");
      }
      previousRollIndex = change.rollIndex();
    }
    return entries;
  }
}
