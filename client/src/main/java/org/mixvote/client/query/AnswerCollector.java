package org.mixvote.client.query;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.mixvote.client.statement.AnswerBody;
import org.mixvote.client.statement.LogSizeStatement;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.client.statement.StatementContext;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Response;

/** Accepts one valid receipt, or equal statements that f + 1 distinct replicas have signed. */
final class AnswerCollector implements ReplyCollector<Answer> {
  /**
   * What a query asked for.
   *
   * @param baseCheckpoint the checkpoint that every answer must extend
   * @param receiptFilter accepts the receipts that answer the query
   * @param statementFilter accepts the statements that answer the query
   */
  record Expectation(
      Optional<CertifiedCheckpoint> baseCheckpoint,
      Hash nonce,
      Predicate<Receipt> receiptFilter,
      Predicate<SignedStatement> statementFilter) {
    long getLogSize() {
      return baseCheckpoint.map(CertifiedCheckpoint::getSize).orElse(0L);
    }

    /**
     * Replaces the base checkpoint by the final statements {@code outcome}. One of their signers is
     * honest, so the largest of their log sizes covers every ballot.
     */
    Expectation afterOutcome(Answer.Agreed outcome) {
      long finalLogSize =
          outcome.statements().stream()
              .mapToLong(signed -> signed.context().logSize())
              .max()
              .orElseThrow();
      return new Expectation(
          Optional.empty(),
          nonce,
          receiptFilter,
          statementFilter.and(
              signed ->
                  signed.statement().isFinal() || signed.context().logSize() >= finalLogSize));
    }
  }

  private record Claim(SignedStatement signed, boolean extendsBase) {
    boolean agreesWith(Claim other) {
      return extendsBase == other.extendsBase
          && (signed.statement().equals(other.signed.statement())
              || isLogSizeOnly()
              || other.isLogSizeOnly());
    }

    /** A query that accepts such a statement asks only where the log ends. */
    private boolean isLogSizeOnly() {
      return signed.statement() instanceof LogSizeStatement;
    }
  }

  private final CheckpointVerifier verifier;
  private final Expectation expectation;
  private final Map<Integer, Claim> claimsByReplica = new TreeMap<>();
  private int missingReplyCount;

  AnswerCollector(CheckpointVerifier verifier, Expectation expectation, int initialRequestCount) {
    this.verifier = verifier;
    this.expectation = expectation;
    this.missingReplyCount = initialRequestCount;
  }

  @Override
  public int getMissingReplyCount() {
    return missingReplyCount;
  }

  @Override
  public Optional<Answer> acceptResponse(Response response) {
    AnswerBody body = AnswerBody.fromResponse(response);
    String statement = body.statement();
    if (statement == null) {
      return Optional.of(acceptReceipt(body));
    }
    Optional<Answer> answer = acceptStatement(statement, /* isDirect= */ true);
    List<String> peerStatements = Objects.requireNonNullElse(body.peerStatements(), List.of());
    for (String peerStatement :
        peerStatements.stream().limit(verifier.getIdentity().getFaultCount()).toList()) {
      answer = answer.or(() -> acceptStatement(peerStatement, /* isDirect= */ false));
    }
    return answer;
  }

  @Override
  public Optional<Answer> acceptError(HttpStatusException error) {
    return acceptStatement(
        error.getDetail(SignedStatement.JSON_KEY).orElseThrow(() -> error), /* isDirect= */ true);
  }

  private Answer acceptReceipt(AnswerBody body) {
    Receipt receipt = body.parseReceipt(verifier.getIdentity());
    if (!expectation.receiptFilter().test(receipt)) {
      throw new VerificationException(
          "receipt.entry", "the receipt is for another entry, " + receipt.getLeafHash());
    }
    receipt.verify(verifier);
    List<Hash> proof = body.parseConsistencyProof();
    expectation
        .baseCheckpoint()
        .ifPresent(base -> receipt.getCheckpoint().verifyConsistency(base, proof));
    return new Answer.Included(receipt);
  }

  private Optional<Answer> acceptStatement(String base64, boolean isDirect) {
    SignedStatement signed = SignedStatement.fromBase64(base64);
    StatementContext context = signed.context();
    if (!context.nonce().equals(expectation.nonce())
        || context.clientLogSize() != expectation.getLogSize()
        || !expectation.statementFilter().test(signed)) {
      throw new VerificationException("statement.request", "the statement answers another request");
    }
    signed.verify(verifier);
    Claim claim =
        new Claim(
            signed, expectation.baseCheckpoint().map(context::extendsCheckpoint).orElse(true));
    int requiredCount = verifier.getIdentity().getWeakQuorumSize();
    if (!claim.extendsBase() && !isDirect) {
      // A suspected fork is checked directly, so that no collector selects its evidence.
      missingReplyCount = requiredCount;
      return Optional.empty();
    }
    claimsByReplica.put(signed.signature().replicaIndex(), claim);
    List<SignedStatement> agreeing =
        claimsByReplica.values().stream().filter(claim::agreesWith).map(Claim::signed).toList();
    if (agreeing.size() >= requiredCount) {
      return Optional.of(
          new Answer.Agreed(
              agreeing, claim.extendsBase() ? Optional.empty() : expectation.baseCheckpoint()));
    }
    // Replicas disagree while the state changes, so after a disagreement ask a whole set at once.
    missingReplyCount =
        agreeing.size() == claimsByReplica.size() ? requiredCount - agreeing.size() : requiredCount;
    return Optional.empty();
  }
}
