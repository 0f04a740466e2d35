package org.mixvote.replica;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.mixvote.replica.LocalElection.TIMEOUT;
import static org.mixvote.replica.LocalElection.saveBallot;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.board.Board;
import org.mixvote.board.environment.DamagedStoreException;
import org.mixvote.board.environment.ReplicaHost;
import org.mixvote.board.storage.RocksBoardStore;
import org.mixvote.board.storage.StoreOwner;
import org.mixvote.client.query.Rollback;
import org.mixvote.client.receipt.ReceiptChecker;
import org.mixvote.client.receipt.ReceiptStatus;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.Readiness;
import org.mixvote.client.status.StatusClient;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.TrackingCode;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.common.Directories;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.trustee.TrusteeDecorator;
import org.mixvote.trustee.mixer.Mixer;
import org.mixvote.trustee.node.ResourceStack;

/** Restarts f + 1 = 2 of four replicas, from disks that were copied at several times. */
@Timeout(300)
class FinishedBoardTest {
  private static final int REPLICA_COUNT = 4;

  /** The times of the copies: before the close, at the outcome, and some ticks later. */
  private enum Disk {
    VOTING,
    EARLY,
    LATE
  }

  private static Path directory;
  private static LocalElection local;
  private static Ballot countedBallot;
  private static BallotReceipt castReceipt;

  /** These two have a checkpoint that is larger than the logs of {@link Disk#EARLY}. */
  private static BallotReceipt lateReceipt;

  private static BallotReceipt lateReplacedReceipt;

  @AutoClose private final ResourceStack replicas = new ResourceStack();
  @AutoClose private final VoterClient client = local.connectClient();

  @BeforeAll
  @Timeout(300)
  static void holdElection(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    local = new LocalElection(directory, REPLICA_COUNT);
    try (VoterClient voter = local.connectClient();
        Mixer _ = local.startMixer()) {
      BallotReceipt replacedReceipt;
      try (ResourceStack _ = startAllReplicas()) {
        replacedReceipt = saveBallot(voter, local.buildBallot(voter, 1, 1));
        countedBallot = local.buildBallot(voter, 1, 2);
        castReceipt = saveBallot(voter, countedBallot);
      }
      copyDisks(Disk.VOTING);
      long earlyLogSize = 0;
      try (ResourceStack _ = startAllReplicas();
          HttpEndpoint endpoint = local.openEndpoint(0)) {
        waitForStatus(0, status -> status.replica().availability().equals("ready"));
        byte[] close = local.getElection().signReschedule(new Reschedule(0, 0, 0)).toEntry();
        endpoint.post("/v1/entries", close, 9999, TIMEOUT).join();
        for (int index = 0; index < REPLICA_COUNT; index++) {
          waitForStatus(index, status -> status.result() != null);
        }
      }
      copyDisks(Disk.EARLY);
      for (int index = 0; index < REPLICA_COUNT; index++) {
        try (RocksBoardStore store = openStore(index)) {
          earlyLogSize = Math.max(earlyLogSize, store.getLog().getSize());
        }
      }
      try (ResourceStack _ = startAllReplicas()) {
        do {
          Futures.sleep(Duration.ofMillis(100));
          lateReceipt = findReceipt(voter, castReceipt);
        } while (lateReceipt.getLogSize() <= earlyLogSize);
        lateReplacedReceipt = findReceipt(voter, replacedReceipt);
        for (int index = 0; index < REPLICA_COUNT; index++) {
          waitForCheckpoint(index, lateReplacedReceipt.getLogSize());
        }
      }
      copyDisks(Disk.LATE);
    }
  }

  @AfterAll
  static void closeElection() {
    local.close();
  }

  @Test
  void replicasThatStoppedAtDifferentTimesCheckReceipts() throws IOException {
    startReplica(0, Disk.EARLY);
    startReplica(1, Disk.LATE);

    assertReceiptChecks();
    waitForCheckpoint(0, lateReceipt.getLogSize());
  }

  /** A copy that is put back without {@code restore} is not declared as restored. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoredReplicasCountALaterReceiptAndRetractNothing(boolean isDeclared) throws IOException {
    for (int index = 0; index < 2; index++) {
      installDisk(index, Disk.EARLY);
      if (isDeclared) {
        Board.markRestored(
            getBoardDirectory(index), local.getElection().getManifest().getLogIdentity(), index);
      }
      replicas.addResource(local.startReplica(index));
    }

    assertNoRetraction(0);
    assertNoRetraction(1);
    assertReceiptChecks();
    assertThat(saveBallot(client, countedBallot).getLogIndex())
        .isEqualTo(castReceipt.getLogIndex());
  }

  @Test
  void replicaThatSignedMoreThanItsCheckpointRetractsNothing() throws IOException {
    for (int index = 0; index < 2; index++) {
      installDisk(index, Disk.EARLY);
      CertifiedCheckpoint earlyCheckpoint;
      try (RocksBoardStore store = openStore(index)) {
        earlyCheckpoint = store.readCheckpoint().orElseThrow();
      }
      startWithCheckpoint(index, earlyCheckpoint);
    }

    assertNoRetraction(0);
    assertNoRetraction(1);
    assertReceiptChecks();
  }

  @Test
  void diskFromBeforeTheCloseGetsTheOutcomeFromOnePeer() throws IOException {
    startReplica(0, Disk.VOTING);
    startReplica(1, Disk.LATE);

    assertReceiptChecks();
  }

  @Test
  void outcomeIsReportedOnlyWithItsCheckpoint() throws IOException {
    startWithCheckpoint(0, castReceipt.getCheckpoint());
    ElectionStatus status = waitForStatus(0, _ -> true);
    assertThat(status.result()).isNull();
    assertThat(Readiness.listProblems(status)).contains("the source is not ready");

    startReplica(1, Disk.LATE);

    waitForStatus(0, current -> current.result() != null);
    assertReceiptChecks();
  }

  @Test
  void salvagedDisksKeepTheirCheckpoints() throws IOException {
    for (int index = 0; index < 2; index++) {
      installDisk(index, Disk.LATE);
      try (RocksBoardStore store = openStore(index)) {
        store.truncateBlocks(store.getBlockCount(), new DamagedStoreException("a vote is lost"));
        assertThat(store.readCheckpoint()).isPresent();
      }
      replicas.addResource(local.startReplica(index));
    }

    assertReceiptChecks();
  }

  @Test
  void startSucceedsIfTheSalvageKeepsFewerBlocksThanWereReplayed() throws IOException {
    installDisk(0, Disk.EARLY);
    try (RocksBoardStore store = openStore(0)) {
      // A checkpoint beyond the log makes the replay end with a salvage.
      store.writeCheckpoint(lateReceipt.getCheckpoint());
    }
    AtomicBoolean isFirstAttempt = new AtomicBoolean(true);
    UnaryOperator<ReplicaHost> damageOpenDatabase =
        host -> {
          if (isFirstAttempt.getAndSet(false)) {
            assertThat(getBoardDirectory(0).resolve("database/CURRENT").toFile().delete()).isTrue();
          }
          return host;
        };

    replicas.addResource(
        local.startReplica(
            0,
            Optional.empty(),
            Optional.empty(),
            new ReplicaDecorator(TrusteeDecorator.NONE, damageOpenDatabase, _ -> {})));

    startReplica(1, Disk.LATE);
    waitForCheckpoint(0, lateReceipt.getLogSize());
  }

  @Test
  void lastCopyReturnsAfterTemporaryReadErrors() throws IOException {
    installDisk(0, Disk.LATE);
    Path board = getBoardDirectory(0);
    Path intactFile = directory.resolve("CURRENT");
    Files.copy(board.resolve("database/CURRENT"), intactFile);
    for (int start = 0; start < 2; start++) {
      // A directory opens, but fails every read.
      Files.delete(board.resolve("database/CURRENT"));
      Files.createDirectory(board.resolve("database/CURRENT"));
      try (RocksBoardStore store = openStore(0)) {
        assertThat(store.getBlockCount()).isZero();
      }
    }
    Files.move(intactFile, board.resolve("damaged-database/CURRENT"), REPLACE_EXISTING);

    replicas.addResource(local.startReplica(0));

    assertThat(waitForStatus(0, _ -> true).result()).isNotNull();
  }

  @Test
  void statusIsReadyOnlyIfEnoughReplicasAnswer() throws IOException {
    startReplica(0, Disk.LATE);
    assertThat(Readiness.listProblems(waitForStatus(0, _ -> true)))
        .containsExactly("too few replicas for receipt checks");

    startReplica(1, Disk.EARLY);

    waitForStatus(0, status -> Readiness.listProblems(status).isEmpty());
  }

  @Test
  void replicaWithAnExpiredCertificateAnswersNoReceiptCheck() throws Exception {
    installDisk(1, Disk.LATE);
    PublicCertificate expired =
        TestCertificates.writeFiles(
            directory, TestCertificates.issueCertificate("127.0.0.1", 2000, 2001, null));
    replicas.addResource(local.startReplica(1, Optional.of(expired)));
    startReplica(0, Disk.LATE);

    ElectionStatus status =
        waitForStatus(
            0,
            current ->
                current.health().nodes().stream().filter(node -> node.release() != null).count()
                    == 2);

    assertThat(Readiness.listProblems(status))
        .containsExactly("too few replicas for receipt checks");
  }

  @Test
  @Timeout(60)
  void replicaWithoutAQuorumChecksItsShares() throws IOException {
    startReplica(0, Disk.LATE);

    ElectionStatus status =
        waitForStatus(
            0, current -> current.replica().counters().getOrDefault("shares_checked", 0L) == 1);

    assertThat(Readiness.listProblems(status))
        .containsExactly("too few replicas for receipt checks");
  }

  private void assertReceiptChecks() {
    ReceiptChecker checker = new ReceiptChecker(client);
    for (BallotReceipt receipt :
        List.of(castReceipt, lateReceipt, findReceipt(client, castReceipt))) {
      assertThat(checker.checkReceipt(receipt, TIMEOUT).join().status())
          .isEqualTo(ReceiptStatus.COUNTED);
    }
    assertThat(checker.checkReceipt(lateReplacedReceipt, TIMEOUT).join().status())
        .isEqualTo(ReceiptStatus.REPLACED);
    TrackingCode unknownCode = TrackingCode.of(1_000_000, castReceipt.getBallotHash());
    assertThat(client.findBallot(unknownCode, TIMEOUT).join()).isEmpty();
  }

  private static void assertNoRetraction(int index) {
    CertifiedCheckpoint checkpoint = lateReceipt.getCheckpoint();
    String path = "/v1/receipts/1000000?nonce=" + Rollback.computeNonce(checkpoint).toHex();
    try (HttpEndpoint endpoint = local.openEndpoint(index)) {
      HttpStatusException error =
          catchThrowableOfType(
              HttpStatusException.class, () -> Futures.await(endpoint.get(path, 9999, TIMEOUT)));
      SignedStatement signed =
          SignedStatement.fromBase64(error.getDetail(SignedStatement.JSON_KEY).orElseThrow());
      assertThat(Rollback.isRetraction(checkpoint, signed)).isFalse();
    }
  }

  private void startReplica(int index, Disk disk) throws IOException {
    installDisk(index, disk);
    replicas.addResource(local.startReplica(index));
  }

  /** Starts a replica that stopped before it had stored the checkpoints of its last blocks. */
  private void startWithCheckpoint(int index, CertifiedCheckpoint checkpoint) throws IOException {
    installDisk(index, Disk.LATE);
    try (RocksBoardStore store = openStore(index)) {
      store.writeCheckpoint(checkpoint);
    }
    replicas.addResource(local.startReplica(index));
  }

  private static ResourceStack startAllReplicas() throws IOException {
    ResourceStack started = new ResourceStack();
    for (int index = 0; index < REPLICA_COUNT; index++) {
      started.addResource(local.startReplica(index));
    }
    return started;
  }

  private static BallotReceipt findReceipt(VoterClient voter, BallotReceipt known) {
    return voter.findBallot(known.getTrackingCode(), TIMEOUT).join().orElseThrow();
  }

  private static void waitForCheckpoint(int index, long logSize) throws IOException {
    try (HttpEndpoint endpoint = local.openEndpoint(index)) {
      while (!LocalElection.getError(
              endpoint.get("/v1/credentials/0?log_size=" + logSize, 9999, TIMEOUT))
          .equals("none")) {
        Futures.sleep(Duration.ofMillis(100));
      }
    }
  }

  private static ElectionStatus waitForStatus(int index, Predicate<ElectionStatus> condition)
      throws IOException {
    try (HttpEndpoint endpoint = local.openEndpoint(index)) {
      while (true) {
        ElectionStatus status = StatusClient.fetchStatus(endpoint, TIMEOUT).join();
        if (condition.test(status)) {
          return status;
        }
        Futures.sleep(Duration.ofMillis(100));
      }
    }
  }

  private static void copyDisks(Disk disk) throws IOException {
    for (int index = 0; index < REPLICA_COUNT; index++) {
      Directories.copyDirectory(getDataDirectory(index), getCopyDirectory(index, disk));
    }
  }

  private static void installDisk(int index, Disk disk) throws IOException {
    Directories.deleteDirectory(getDataDirectory(index));
    Directories.copyDirectory(getCopyDirectory(index, disk), getDataDirectory(index));
  }

  private static RocksBoardStore openStore(int index) throws IOException {
    return RocksBoardStore.open(
        getBoardDirectory(index),
        new StoreOwner(local.getElection().getManifest().getLogIdentity().logId(), index));
  }

  private static Path getDataDirectory(int index) {
    return directory.resolve("replica-" + index);
  }

  private static Path getCopyDirectory(int index, Disk disk) {
    return directory.resolve(disk + "-" + index);
  }

  private static Path getBoardDirectory(int index) {
    return Replica.getBoardDirectory(getDataDirectory(index));
  }
}
