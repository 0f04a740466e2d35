package org.mixvote.client.voting;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.mixvote.client.statement.AbsenceStatement;
import org.mixvote.client.statement.AnswerBody;
import org.mixvote.client.statement.CredentialStatement;
import org.mixvote.client.statement.LogSizeStatement;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.client.statement.Statement;
import org.mixvote.client.statement.StatementContext;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.election.state.rejection.RejectionCode;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.MemoryTree;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.tlog.merkle.MerkleProofs;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.Response;

/** An in-memory log with the answers that honest replicas would give about it. */
final class MockLog {
  private final TestElection election;
  private final ElectionDriver driver;

  MockLog(TestElection election, List<byte[]> entries) {
    this.election = election;
    this.driver = new ElectionDriver(election, entries);
  }

  /** Runs {@code action} while no request is being answered. */
  synchronized <T> T callDriver(Function<ElectionDriver, T> action) {
    return action.apply(driver);
  }

  synchronized void updateDriver(Consumer<ElectionDriver> action) {
    action.accept(driver);
  }

  synchronized MockLog createFork() {
    return new MockLog(election, driver.getLog());
  }

  synchronized Response castBallot(int replicaIndex, Request request) {
    Hash hash = MerkleHash.hashLeaf(request.getBody());
    if (findIndex(hash) < 0) {
      Optional<Rejection> rejection =
          driver.getState().beginSpeculation().tryAppend(request.getBody());
      if (rejection.isPresent() && rejection.get().isPermanent()) {
        return refuseBallot(replicaIndex, request, rejection.get().code());
      } else if (rejection.isPresent()) {
        throw new HttpStatusException(
            409, rejection.get().code().getName(), rejection.get().message());
      }
      driver.appendEntry(request.getBody());
    }
    return buildReceipt(request, findIndex(hash), 0, 1, 2, 3, 4);
  }

  synchronized Response refuseBallot(int replicaIndex, Request request, RejectionCode code) {
    Statement refusal =
        new AbsenceStatement(MerkleHash.hashLeaf(request.getBody()), Optional.of(code));
    Map<String, String> details =
        Map.of(SignedStatement.JSON_KEY, signStatement(replicaIndex, request, refusal).toBase64());
    return new HttpStatusException(422, code.getName(), "refused", details).toResponse();
  }

  synchronized Response findBallot(int replicaIndex, Request request) {
    Hash hash = Hash.fromHex(request.getPathParameter("hash"));
    return answerLookup(
        replicaIndex, request, findIndex(hash), new AbsenceStatement(hash, Optional.empty()));
  }

  synchronized Response findReceipt(int replicaIndex, Request request) {
    return answerLookup(
        replicaIndex, request, (int) request.getLongPathParameter("index"), new LogSizeStatement());
  }

  synchronized Response readCredentials(int replicaIndex, Request request, long count) {
    int firstIndex = (int) request.getLongPathParameter("index");
    Statement statement =
        CredentialStatement.from(
            firstIndex, driver.getState().readCredentials(firstIndex, (int) count));
    return AnswerBody.ofStatement(signStatement(replicaIndex, request, statement)).toResponse();
  }

  /** Returns a receipt whose checkpoint has the signatures of {@code signerIndexes}. */
  synchronized Response buildReceipt(Request request, int logIndex, int... signerIndexes) {
    MemoryTree tree = buildTree();
    Receipt receipt =
        new Receipt(
            driver.getLog().get(logIndex),
            logIndex,
            MerkleProofs.buildInclusionProof(tree, logIndex, tree.getSize()),
            certifyTree(tree, signerIndexes));
    return AnswerBody.ofReceipt(
            election.getManifest().getLogIdentity(), receipt, proveConsistency(tree, request))
        .toResponse();
  }

  synchronized int findIndex(Hash hash) {
    return driver.getLog().stream().map(MerkleHash::hashLeaf).toList().indexOf(hash);
  }

  synchronized SignedStatement signStatement(
      int replicaIndex, Request request, Statement statement) {
    MemoryTree tree = buildTree();
    StatementContext context =
        new StatementContext(
            Hash.fromHex(request.getQueryParameter("nonce").orElse("0".repeat(64))),
            request.getLongQueryParameter("log_size", 0),
            tree.getSize(),
            certifyTree(tree, 2, 3, 4, 5, 6),
            proveConsistency(tree, request));
    return SignedStatement.sign(context, statement, replicaIndex, getSigningKey(replicaIndex));
  }

  private Response answerLookup(
      int replicaIndex, Request request, int logIndex, Statement absence) {
    return logIndex >= 0 && logIndex < driver.getLog().size()
        ? buildReceipt(request, logIndex, 0, 1, 2, 3, 4)
        : AnswerBody.ofStatement(signStatement(replicaIndex, request, absence)).toResponse();
  }

  private static List<Hash> proveConsistency(MemoryTree tree, Request request) {
    if (request.getLongQueryParameter("log_size", 0) > tree.getSize()) {
      throw new HttpStatusException(503, "behind", "the log has " + tree.getSize() + " entries");
    }
    return MerkleProofs.buildConsistencyProof(
        tree, request.getLongQueryParameter("log_size", 0), tree.getSize());
  }

  private MemoryTree buildTree() {
    MemoryTree tree = new MemoryTree();
    driver.getLog().forEach(entry -> tree.append(MerkleHash.hashLeaf(entry)));
    return tree;
  }

  private CertifiedCheckpoint certifyTree(MemoryTree tree, int... signerIndexes) {
    return election.certifyTree(tree, IntStream.of(signerIndexes));
  }

  private SigningKey getSigningKey(int replicaIndex) {
    return election.getKey(TrusteeId.ofReplica(replicaIndex)).getSigningKey();
  }
}
