package org.mixvote.replica.api;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.mixvote.board.Board;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Participation;
import org.mixvote.client.statement.AbsenceStatement;
import org.mixvote.client.statement.AnswerBody;
import org.mixvote.client.statement.CredentialStatement;
import org.mixvote.client.statement.LogSizeStatement;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.client.statement.Statement;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.state.CredentialRange;
import org.mixvote.election.state.ElectionState;
import org.mixvote.replica.admission.Admission;
import org.mixvote.replica.admission.BallotAdmission;
import org.mixvote.replica.status.Availability;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;

/** The public routes for casting ballots and looking up ballots and credentials. */
final class VoterRoutes {
  static final int MAXIMUM_BALLOT_REQUEST_COUNT = 32_768;

  /** Above the fixed ballot size, so that a slightly wrong length is reported as malformed. */
  private static final int MAXIMUM_BALLOT_BODY_BYTE_COUNT = 1024;

  private static final int MAXIMUM_LOOKUP_REQUEST_COUNT = 4096;
  private static final int MAXIMUM_RANGE_REQUEST_COUNT = 32;

  private final Board board;
  private final ElectionState state;
  private final FinalLog finalLog;
  private final BallotAdmission admission;
  private final AnswerBuilder answers;
  private final StatementCollector collector;
  private final ApiExecutors executors;

  VoterRoutes(
      Board board,
      ElectionState state,
      FinalLog finalLog,
      BallotAdmission admission,
      AnswerBuilder answers,
      StatementCollector collector,
      ApiExecutors executors) {
    this.board = board;
    this.state = state;
    this.finalLog = finalLog;
    this.admission = admission;
    this.answers = answers;
    this.collector = collector;
    this.executors = executors;
  }

  void addRoutes(Router router, FreshnessGate gate) {
    RequestLimit lookupLimit = createLimit("lookup", MAXIMUM_LOOKUP_REQUEST_COUNT);
    router
        .addPost(
            "/v1/ballots",
            MAXIMUM_BALLOT_BODY_BYTE_COUNT,
            createLimit("ballot", MAXIMUM_BALLOT_REQUEST_COUNT),
            gate.guardSubmission(this::castBallot))
        .addGet("/v1/ballots/:hash", lookupLimit, gate.guardHandler(runAsLookup(this::findBallot)))
        .addGet(
            "/v1/receipts/:log_index",
            lookupLimit,
            gate.guardHandler(runAsLookup(this::findReceipt)))
        .addGet("/v1/times/:log_index", lookupLimit, gate.guardHandler(runAsLookup(this::findTime)))
        .addGet(
            "/v1/credentials/:roll_index",
            createLimit("credential", MAXIMUM_LOOKUP_REQUEST_COUNT),
            gate.guardHandler(
                RouteHandler.startOn(
                    executors.credentials(),
                    request ->
                        readCredentials(
                            request,
                            1,
                            executors.credentials().getExecutor(request.getClientId())))))
        .addGet(
            "/v1/credentials/:roll_index/:count",
            new RequestLimit(
                "credential_range", MAXIMUM_RANGE_REQUEST_COUNT, MAXIMUM_RANGE_REQUEST_COUNT / 4),
            gate.guardHandler(
                runAsLookup(
                    request ->
                        readCredentials(
                            request,
                            request.getLongPathParameter("count"),
                            getLookupExecutor(request)))));
  }

  /**
   * One address may take most permits, since many voters can share it; the reserve protects others.
   */
  private static RequestLimit createLimit(String name, int maximumCount) {
    return new RequestLimit(name, maximumCount, maximumCount / 8 * 7);
  }

  private Executor getLookupExecutor(Request request) {
    return executors.lookups().getExecutor(request.getClientId());
  }

  private RouteHandler runAsLookup(RouteHandler handler) {
    RouteHandler offloadedHandler = RouteHandler.startOn(executors.lookups(), handler);
    return request -> {
      admission.requireSpareCapacity("lookups");
      return offloadedHandler.handle(request);
    };
  }

  private CompletableFuture<Response> castBallot(Request request) {
    Entry entry = Entry.of(request.getBody());
    return admission
        .admitBallot(entry, request.getClientId())
        .thenCompose(
            result ->
                switch (result) {
                  case Admission.Accepted(long logIndex, boolean isRetry) ->
                      answers.buildReceiptAnswer(
                          request,
                          logIndex,
                          isRetry ? getLookupExecutor(request) : executors.receipts());
                  case Admission.Rejected rejected ->
                      refuseBallot(request, entry.getLeafHash(), rejected);
                });
  }

  private CompletableFuture<Response> refuseBallot(
      Request request, Hash ballotHash, Admission.Rejected rejected) {
    if (!rejected.rejection().isPermanent()) {
      throw rejected.toException(Map.of());
    }
    Statement refusal = new AbsenceStatement(ballotHash, Optional.of(rejected.rejection().code()));
    return failWithStatement(request, refusal, rejected.logSize(), rejected::toException);
  }

  private CompletableFuture<Response> findBallot(Request request) {
    Hash ballotHash = Hash.fromHex(request.getPathParameter("hash"));
    // The size is read first: the index covers at least the entries that have been applied.
    long logSize = state.getSnapshot().logSize();
    OptionalLong logIndex = board.findIndex(ballotHash);
    if (logIndex.isPresent()) {
      return answers.buildReceiptAnswer(request, logIndex.getAsLong(), getLookupExecutor(request));
    }
    return failWithStatement(
        request,
        new AbsenceStatement(ballotHash, Optional.empty()),
        logSize,
        details ->
            new HttpStatusException(
                404,
                "absent",
                "ballot " + ballotHash + " is not in the log of size " + logSize,
                details));
  }

  private CompletableFuture<Response> findReceipt(Request request) {
    long logIndex = request.getLongPathParameter("log_index");
    long appliedLogSize = state.getSnapshot().logSize();
    long logSize =
        board.isReady() ? appliedLogSize : finalLog.getStatementLogSize(board, appliedLogSize);
    if (logIndex < logSize) {
      return answers.buildReceiptAnswer(request, logIndex, getLookupExecutor(request));
    }
    return failWithStatement(
        request,
        createLogEndStatement(logSize == appliedLogSize),
        logSize,
        details ->
            new HttpStatusException(
                404,
                "absent",
                "log index " + logIndex + " is beyond the log of size " + logSize,
                details));
  }

  /**
   * Returns a statement that shows where the log ends. A {@link LogSizeStatement} retracts every
   * larger checkpoint, so it needs a disk that holds all that this replica has signed. After the
   * outcome any credential statement serves instead, because no ballot follows its log size.
   */
  private Statement createLogEndStatement(boolean isWholeLog) {
    if (isWholeLog && board.getStatus().participation() == Participation.VOTING) {
      return new LogSizeStatement();
    } else if (finalLog.isCertified(board)) {
      return CredentialStatement.from(0, state.readCredentials(0, 1));
    }
    throw new HttpStatusException(
        503, Availability.REJOINING.getCode(), Availability.REJOINING.getDescription());
  }

  private CompletableFuture<Response> findTime(Request request) {
    return CompletableFuture.completedFuture(
        EntryTime.readTime(board, request.getLongPathParameter("log_index")).toResponse());
  }

  private CompletableFuture<Response> readCredentials(
      Request request, long count, Executor executor) {
    long firstRollIndex = request.getLongPathParameter("roll_index");
    int rollSize = state.getSnapshot().manifest().getRollSize();
    if (count < 1 || count > CredentialStatement.MAXIMUM_CREDENTIAL_COUNT) {
      throw new MalformedDataException(
          "count is " + count + ", expected 1 to " + CredentialStatement.MAXIMUM_CREDENTIAL_COUNT);
    } else if (firstRollIndex >= rollSize) {
      throw new HttpStatusException(
          404,
          "not_on_roll",
          "roll index " + firstRollIndex + " is outside the roll of size " + rollSize);
    } else if (count == 1) {
      return collector.answerLookup(request, (int) firstRollIndex, executor);
    }
    CredentialRange range = state.readCredentials((int) firstRollIndex, (int) count);
    return answers
        .signStatement(
            request,
            CredentialStatement.from((int) firstRollIndex, range),
            range.snapshot().logSize(),
            executor)
        .thenApply(signed -> AnswerBody.ofStatement(signed).toResponse());
  }

  private CompletableFuture<Response> failWithStatement(
      Request request,
      Statement statement,
      long logSize,
      Function<Map<String, String>, HttpStatusException> errorFactory) {
    return answers
        .signStatement(request, statement, logSize, getLookupExecutor(request))
        .thenApply(
            signed ->
                errorFactory
                    .apply(Map.of(SignedStatement.JSON_KEY, signed.toBase64()))
                    .toResponse());
  }
}
