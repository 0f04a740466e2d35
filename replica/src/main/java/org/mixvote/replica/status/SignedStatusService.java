package org.mixvote.replica.status;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.Vertx;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mixvote.board.Board;
import org.mixvote.client.status.ReplicaReport;
import org.mixvote.client.status.SignedStatus;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.time.Cancellation;
import org.mixvote.replica.peer.PeerQuorum;
import org.mixvote.replica.peer.PeerReplicas;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.key.Signature;
import org.mixvote.tlog.merkle.MerkleProofs;
import org.mixvote.transport.BoundedExecutors;
import org.mixvote.transport.http.CompressedDocument;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.Router;

/**
 * Builds the signed status in the background, so that serving it costs no computation, and signs
 * the statuses of its peers.
 */
public final class SignedStatusService implements AutoCloseable {
  private static final String SIGNATURE_PATH = "/v1/status-signatures/";
  private static final long REFRESH_INTERVAL_MS = 2000;
  private static final int MAXIMUM_REQUEST_COUNT = 4096;
  private static final int QUEUE_CAPACITY = 2048;

  /** Only the final status has {@code outcomeReceipts}. */
  private record AgreedStatus(
      long logSize,
      @Nullable String text,
      @Nullable List<ReplicaSignature> signatures,
      @Nullable List<String> outcomeReceipts) {}

  private final ExecutorService executor =
      BoundedExecutors.create("signed-status", 1, QUEUE_CAPACITY);
  private final Vertx vertx;
  private final Board board;
  private final LogIdentity identity;
  private final KeyFile key;
  private final int replicaIndex;
  private final RecentSnapshots snapshots;
  private final Supplier<ReplicaReport> reportSource;
  private final PeerReplicas peers;
  private final PeerQuorum quorum;
  private final FinalStatusFile finalStatusFile;
  private final long timerId;
  private volatile CompressedDocument document;

  /** Confined to {@link #executor}. */
  private AgreedStatus agreedStatus = new AgreedStatus(0, null, null, null);

  private boolean isFinalStatusStored;

  public SignedStatusService(
      Vertx vertx,
      Board board,
      Manifest manifest,
      KeyFile key,
      Path dataDirectory,
      RecentSnapshots snapshots,
      Supplier<ReplicaReport> reportSource,
      PeerReplicas peers) {
    this.vertx = vertx;
    this.board = board;
    this.identity = manifest.getLogIdentity();
    this.key = key;
    this.replicaIndex = manifest.requireIndex(key);
    this.snapshots = snapshots;
    this.reportSource = reportSource;
    this.peers = peers;
    quorum = peers.createQuorum();
    finalStatusFile = new FinalStatusFile(dataDirectory, identity);
    Optional<SignedStatus> stored = finalStatusFile.readStatus();
    isFinalStatusStored = stored.isPresent();
    stored.ifPresent(
        signed ->
            agreedStatus =
                new AgreedStatus(
                    Long.MAX_VALUE,
                    signed.status(),
                    signed.signatures(),
                    signed.outcomeReceipts()));
    document = buildDocument();
    timerId = vertx.setPeriodic(/* initialDelay= */ 0, REFRESH_INTERVAL_MS, _ -> refreshDocument());
  }

  public void addRoutes(Router publicRouter, Router nodeRouter) {
    publicRouter.addGet(
        SignedStatus.PATH,
        new RequestLimit("signed_status", MAXIMUM_REQUEST_COUNT, MAXIMUM_REQUEST_COUNT / 8),
        request -> CompletableFuture.completedFuture(document.selectResponse(request)));
    nodeRouter.addGet(
        SIGNATURE_PATH + ":log_size",
        peers.createRequestLimit("status_signature"),
        peers.restrictHandler(this::signPeerStatus));
  }

  @Override
  public void close() {
    vertx.cancelTimer(timerId);
    executor.shutdownNow();
    executor.close();
  }

  /** A failure leaves the previous status in place, which clients then recognize as stale. */
  private void refreshDocument() {
    var _ =
        CompletableFuture.completedFuture(this)
            .thenComposeAsync(SignedStatusService::collectSignatures, executor)
            .whenCompleteAsync((_, _) -> document = buildDocument(), executor);
  }

  private CompletableFuture<Void> collectSignatures() {
    Optional<ElectionSnapshot> snapshot =
        board
            .getCertifiedCheckpoint()
            .flatMap(checkpoint -> snapshots.findSnapshot(checkpoint.getSize()))
            .filter(candidate -> candidate.logSize() > agreedStatus.logSize());
    if (snapshot.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    long logSize = snapshot.get().logSize();
    String text = formatStatus(snapshot.get());
    byte[] message = SignedStatus.encodeStatusMessage(identity.logId(), text);
    return quorum
        .collectAnswers(peerIndex -> fetchSignature(peerIndex, logSize, message))
        .thenAcceptAsync(
            peerSignatures -> {
              List<ReplicaSignature> signatures = new ArrayList<>(peerSignatures);
              signatures.add(signMessage(message));
              if (signatures.size() >= identity.getWeakQuorumSize()
                  && logSize > agreedStatus.logSize()) {
                agreedStatus =
                    new AgreedStatus(
                        logSize,
                        text,
                        ReplicaSignature.sort(signatures),
                        buildOutcomeReceipts(snapshot.get()));
              }
            },
            executor);
  }

  /** Proves the equal results that certify the tally, or the cancellation. */
  private @Nullable List<String> buildOutcomeReceipts(ElectionSnapshot snapshot) {
    if (snapshot.getOutcome().isEmpty()) {
      return null;
    }
    CertifiedCheckpoint checkpoint = board.getCertifiedCheckpoint().orElseThrow();
    return Stream.concat(
            snapshot.schedule().cancellation().map(Cancellation::logIndex).stream(),
            snapshot.count().results().stream()
                .filter(result -> snapshot.getTally().equals(Optional.of(result.message().tally())))
                .map(Logged::logIndex))
        .map(index -> new String(board.buildReceipt(index, checkpoint).toText(identity), UTF_8))
        .toList();
  }

  private CompletableFuture<ReplicaSignature> fetchSignature(
      int peerIndex, long logSize, byte[] message) {
    return peers
        .getEndpoint(peerIndex)
        .get(SIGNATURE_PATH + logSize, Signature.BYTE_COUNT, PeerReplicas.REQUEST_TIMEOUT)
        .thenApplyAsync(
            response -> {
              Signature signature = Signature.fromBytes(response.getBody());
              identity.getReplicaKey(peerIndex).verify("status.signatures", message, signature);
              return new ReplicaSignature(peerIndex, signature);
            },
            executor);
  }

  private CompletableFuture<Response> signPeerStatus(Request request) {
    long logSize = request.getLongPathParameter("log_size");
    return board
        .awaitCertified(logSize)
        .orTimeout(PeerQuorum.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .handleAsync(
            (_, failure) ->
                snapshots
                    .findSnapshot(logSize)
                    .filter(snapshot -> failure == null && snapshot.logSize() == logSize)
                    .map(this::formatStatus)
                    .map(text -> SignedStatus.encodeStatusMessage(identity.logId(), text))
                    .map(message -> Response.ofBytes(signMessage(message).signature().toBytes()))
                    .orElseThrow(
                        () ->
                            new HttpStatusException(
                                404,
                                "not_found",
                                "no recent certified block ends at log size " + logSize)),
            executor);
  }

  private String formatStatus(ElectionSnapshot snapshot) {
    return formatJson(
        StatusReporter.buildLogStatus(
            snapshot, MerkleProofs.computeRoot(board, snapshot.logSize())));
  }

  private CompressedDocument buildDocument() {
    String report = formatJson(reportSource.get());
    SignedStatus signed =
        new SignedStatus(
            SignedStatus.FORMAT_VERSION,
            agreedStatus.text(),
            agreedStatus.signatures(),
            agreedStatus.outcomeReceipts(),
            report,
            signMessage(SignedStatus.encodeReportMessage(identity.logId(), report)));
    // Written before it is served, so that a restart cannot withdraw a result.
    if (signed.outcomeReceipts() != null && !isFinalStatusStored) {
      isFinalStatusStored = finalStatusFile.tryWriteStatus(signed);
    }
    return new CompressedDocument(
        Response.ofJson(Json.encode(signed)).withHeader("cache-control", "public, max-age=2"));
  }

  private ReplicaSignature signMessage(byte[] message) {
    return new ReplicaSignature(replicaIndex, key.getSigningKey().sign(message));
  }

  private static String formatJson(Object value) {
    return new String(Json.encode(value), UTF_8);
  }
}
