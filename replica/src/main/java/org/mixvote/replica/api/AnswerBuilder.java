package org.mixvote.replica.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.mixvote.board.Board;
import org.mixvote.client.statement.AnswerBody;
import org.mixvote.client.statement.LogSizeStatement;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.client.statement.Statement;
import org.mixvote.client.statement.StatementContext;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.replica.admission.EntryAdmission;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.tlog.merkle.MerkleProofs;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.Response;

/** Builds receipts and signed statements once a certified checkpoint covers them. */
final class AnswerBuilder {
  private final Board board;
  private final FinalLog finalLog;
  private final LogIdentity identity;
  private final int replicaIndex;
  private final SigningKey signingKey;

  AnswerBuilder(Board board, FinalLog finalLog, Manifest manifest, KeyFile key) {
    this.board = board;
    this.finalLog = finalLog;
    this.identity = manifest.getLogIdentity();
    this.replicaIndex = manifest.requireIndex(key);
    this.signingKey = key.getSigningKey();
  }

  /** Returns the receipt at {@code logIndex} with the consistency proof from the client's log. */
  CompletableFuture<Response> buildReceiptAnswer(
      Request request, long logIndex, Executor executor) {
    long clientLogSize = FreshnessGate.getClientLogSize(request);
    return awaitCheckpoint(Math.max(logIndex + 1, clientLogSize))
        .thenApplyAsync(
            checkpoint ->
                AnswerBody.ofReceipt(
                        identity,
                        board.buildReceipt(logIndex, checkpoint),
                        proveConsistency(clientLogSize, checkpoint))
                    .toResponse(),
            executor);
  }

  /** Returns the receipt at {@code logIndex} as text. */
  CompletableFuture<Response> buildReceiptText(long logIndex, Executor executor) {
    return awaitCheckpoint(logIndex + 1)
        .thenApplyAsync(
            checkpoint ->
                Response.ofText(
                    new String(board.buildReceipt(logIndex, checkpoint).toText(identity), UTF_8)),
            executor);
  }

  static Hash getNonce(Request request) {
    return request
        .getQueryParameter("nonce")
        .map(Hash::fromHex)
        .orElse(StatementContext.DEFAULT_NONCE);
  }

  /** Returns a builder of the text of any receipt below {@code endIndex}, under one checkpoint. */
  CompletableFuture<LongFunction<byte[]>> awaitReceipts(long endIndex) {
    return awaitCheckpoint(endIndex)
        .thenApply(
            checkpoint -> logIndex -> board.buildReceipt(logIndex, checkpoint).toText(identity));
  }

  /** Signs that {@code statement} is true of the first {@code appliedLogSize} entries. */
  CompletableFuture<SignedStatement> signStatement(
      Request request, Statement statement, long appliedLogSize, Executor executor) {
    return signStatement(
        getNonce(request),
        FreshnessGate.getClientLogSize(request),
        statement,
        appliedLogSize,
        executor);
  }

  CompletableFuture<SignedStatement> signStatement(
      Hash nonce, long clientLogSize, Statement statement, long appliedLogSize, Executor executor) {
    // A smaller size in a LogSizeStatement could retract a checkpoint that this replica has signed.
    long statedLogSize =
        statement instanceof LogSizeStatement
            ? appliedLogSize
            : finalLog.getStatementLogSize(board, appliedLogSize);
    long logSize = Math.max(clientLogSize, statedLogSize);
    Function<CertifiedCheckpoint, SignedStatement> signer =
        checkpoint ->
            SignedStatement.sign(
                new StatementContext(
                    nonce,
                    clientLogSize,
                    logSize,
                    checkpoint,
                    proveConsistency(clientLogSize, checkpoint)),
                statement,
                replicaIndex,
                signingKey);
    return awaitCheckpoint(logSize).thenApplyAsync(signer, executor);
  }

  private List<Hash> proveConsistency(long clientLogSize, CertifiedCheckpoint checkpoint) {
    return MerkleProofs.buildConsistencyProof(board, clientLogSize, checkpoint.getSize());
  }

  private CompletableFuture<CertifiedCheckpoint> awaitCheckpoint(long minimumSize) {
    return board
        .awaitCertified(minimumSize)
        .orTimeout(EntryAdmission.BOARD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }
}
