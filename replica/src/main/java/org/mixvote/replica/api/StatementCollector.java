package org.mixvote.replica.api;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.mixvote.board.Board;
import org.mixvote.client.statement.AnswerBody;
import org.mixvote.client.statement.CredentialStatement;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.state.CredentialRange;
import org.mixvote.election.state.ElectionState;
import org.mixvote.replica.peer.PeerQuorum;
import org.mixvote.replica.peer.PeerReplicas;
import org.mixvote.replica.peer.RequestBatcher;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.transport.admission.FairExecutor;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;

/**
 * Answers the lookup of one credential with the statements of f + 1 replicas, so that a voter needs
 * one connection, and signs such statements for its peers.
 */
final class StatementCollector implements AutoCloseable {
  private static final String PATH = "/v1/statements";
  private static final int MAXIMUM_STATEMENT_BYTE_COUNT = 16 * 1024;
  private static final int QUEUE_CAPACITY = 8192;

  private final Board board;
  private final ElectionState state;
  private final AnswerBuilder answers;
  private final PeerReplicas peers;
  private final PeerQuorum quorum;
  private final CheckpointVerifier verifier;
  private final Map<Integer, RequestBatcher<CredentialQuery, Optional<SignedStatement>>> batchers;

  /** In the voters' pool, a peer would have the share of one voter. */
  private final FairExecutor peerExecutor =
      new FairExecutor("peer-statement", ApiExecutors.THREAD_COUNT, QUEUE_CAPACITY);

  StatementCollector(Board board, ElectionState state, AnswerBuilder answers, PeerReplicas peers) {
    this.board = board;
    this.state = state;
    this.answers = answers;
    this.peers = peers;
    quorum = peers.createQuorum();
    verifier = new CheckpointVerifier(state.getSnapshot().manifest().getLogIdentity());
    batchers =
        peers.getPeerIndexes().stream()
            .collect(
                Collectors.toMap(
                    Function.identity(),
                    index ->
                        new RequestBatcher<>(
                            peers.getScheduler(),
                            queries -> sendBatch(peers.getEndpoint(index), queries))));
  }

  void addNodeRoute(Router router, FreshnessGate gate) {
    router.addPost(
        PATH,
        Integer.BYTES + RequestBatcher.MAXIMUM_BATCH_SIZE * CredentialQuery.BYTE_COUNT,
        peers.createRequestLimit("statement_batch"),
        peers.restrictHandler(
            gate.guardHandler(RouteHandler.startOn(peerExecutor, this::answerBatch))));
  }

  /** Answers a public lookup of {@code rollIndex}, which is on the roll. */
  CompletableFuture<Response> answerLookup(Request request, int rollIndex, Executor executor) {
    CredentialQuery query = CredentialQuery.fromRequest(request, rollIndex);
    CompletableFuture<SignedStatement> own = signStatement(query, executor);
    if (!CredentialQuery.isEnabled(request, "collect")) {
      return own.thenApply(signed -> AnswerBody.ofStatement(signed).toResponse());
    }
    CompletableFuture<List<SignedStatement>> peerStatements =
        quorum.collectAnswers(
            peerIndex ->
                Objects.requireNonNull(batchers.get(peerIndex))
                    .submitRequest(query)
                    .thenApply(Optional::orElseThrow)
                    .thenCombineAsync(
                        own,
                        (signed, expected) -> requireAgreement(peerIndex, signed, expected),
                        executor));
    return own.thenCombine(
        peerStatements, (signed, others) -> AnswerBody.ofStatements(signed, others).toResponse());
  }

  @Override
  public void close() {
    peerExecutor.close();
  }

  /** A statement that the client would refuse costs it a connection to another replica. */
  private SignedStatement requireAgreement(
      int peerIndex, SignedStatement signed, SignedStatement expected) {
    if (signed.signature().replicaIndex() != peerIndex
        || !signed.context().nonce().equals(expected.context().nonce())
        || signed.context().clientLogSize() != expected.context().clientLogSize()
        || !signed.statement().equals(expected.statement())) {
      throw new VerificationException(
          "statement.request", "replica " + peerIndex + " sent a different statement");
    }
    signed.verify(verifier);
    return signed;
  }

  private CompletableFuture<SignedStatement> signStatement(
      CredentialQuery query, Executor executor) {
    CredentialRange range = state.readCredentials(query.rollIndex(), 1);
    CredentialStatement statement =
        CredentialStatement.from(
            query.rollIndex(),
            range,
            ballot ->
                query.withTime()
                    ? Optional.of(EntryTime.readTime(board, ballot.logIndex()).timeMs())
                    : Optional.empty());
    return answers.signStatement(
        query.nonce(), query.clientLogSize(), statement, range.snapshot().logSize(), executor);
  }

  private CompletableFuture<Response> answerBatch(Request request) {
    List<CredentialQuery> queries =
        ByteReader.decodeFully(
            request.getBody(),
            reader -> reader.readList(RequestBatcher.MAXIMUM_BATCH_SIZE, CredentialQuery::decode));
    int rollSize = state.getSnapshot().manifest().getRollSize();
    // The gate has admitted only the batch's log_size, and a statement must be at least as new.
    long logSize = FreshnessGate.getClientLogSize(request);
    if (queries.stream()
        .anyMatch(query -> query.rollIndex() >= rollSize || query.clientLogSize() > logSize)) {
      throw new MalformedDataException(
          "a query exceeds the roll size " + rollSize + " or the log_size " + logSize);
    }
    Executor executor = peerExecutor.getExecutor(request.getClientId());
    List<CompletableFuture<Optional<SignedStatement>>> statements =
        queries.stream()
            .map(
                query ->
                    signStatement(query, executor)
                        .handle((signed, _) -> Optional.ofNullable(signed)))
            .toList();
    return CompletableFuture.allOf(statements.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                Response.ofBytes(
                    new ByteWriter()
                        .writeList(
                            statements,
                            (writer, signed) ->
                                writer.writeOptional(
                                    signed.join(), (output, value) -> value.encode(output)))
                        .toBytes()));
  }

  private static CompletableFuture<List<Optional<SignedStatement>>> sendBatch(
      HttpEndpoint endpoint, List<CredentialQuery> queries) {
    long logSize = queries.stream().mapToLong(CredentialQuery::clientLogSize).max().orElse(0);
    return endpoint
        .post(
            PATH + "?log_size=" + logSize,
            new ByteWriter().writeList(queries, (writer, query) -> query.encode(writer)).toBytes(),
            queries.size() * MAXIMUM_STATEMENT_BYTE_COUNT,
            PeerReplicas.REQUEST_TIMEOUT)
        .thenApply(
            response ->
                ByteReader.decodeFully(
                    response.getBody(),
                    reader ->
                        reader.readList(
                            queries.size(), input -> input.readOptional(SignedStatement::decode))));
  }
}
