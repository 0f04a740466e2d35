package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.ByteWriter;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.rehearsal.cluster.LoopbackPorts;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.trustee.node.ResourceStack;

/** Runs of the voters' commands that share a receipt path. Each test has its own voter. */
@Timeout(300)
class VoteReceiptTest {
  private static final ResourceStack RESOURCES = new ResourceStack();

  @TempDir static Path directory;
  private static ReleaseFixture fixture;
  private static Manifest manifest;

  @BeforeAll
  static void startReplicasWithOpenPolls() throws Exception {
    fixture = ReleaseFixture.extractRelease("0.1.0", directory);
    manifest = fixture.readManifest();
    LoopbackPorts ports = LoopbackPorts.reserveBlock();
    RESOURCES.addResource(ports);
    AddressBook addresses = ports.allocateAddresses(4, 2);
    addresses.write(fixture.resolvePath("addresses.json"));
    Clock clock =
        Clock.offset(
            Clock.systemUTC(),
            Duration.between(Instant.now(), Instant.parse("2028-01-01T00:00:00Z")));
    for (int index = 0; index < 4; index++) {
      RESOURCES.addResource(fixture.startReplica(index, "voting-data", addresses, clock));
    }
  }

  @AfterAll
  static void stopReplicas() {
    RESOURCES.close();
  }

  @Test
  void resendKeepsTheCurrentReceiptAndReportsAReplacedBallot() throws IOException {
    CommandResult first = castVote(2, "resend").assertSuccess();
    Files.write(fixture.resolvePath("resend.pending"), encodePendingBallot(2, "resend"));
    Path receiptFile = fixture.resolvePath("resend");
    Files.delete(receiptFile);
    castVote(2, "revote").assertSuccess();
    Files.copy(fixture.resolvePath("revote"), receiptFile);

    castVote(2, "resend").assertFailure(1, "already exists, and is not overwritten");
    assertThat(receiptFile).hasSameBinaryContentAs(fixture.resolvePath("revote"));

    Files.delete(receiptFile);
    CommandResult resend = castVote(2, "resend").assertFailure(1, first.getText("fingerprint"));
    assertThat(resend.getText("status")).isEqualTo("replaced");
    assertThat(fixture.resolvePath("resend.pending")).doesNotExist();
  }

  @Test
  void resendKeepsTheReceiptThatTheInterruptedRunWrote() throws IOException {
    CommandResult first = castVote(3, "written").assertSuccess();
    Files.write(fixture.resolvePath("written.pending"), encodePendingBallot(3, "written"));
    byte[] receipt = Files.readAllBytes(fixture.resolvePath("written"));

    CommandResult resend = castVote(3, "written").assertSuccess();

    assertThat(resend.getText("status")).isEqualTo("saved");
    assertThat(resend.getText("tracking_code")).isEqualTo(first.getText("tracking_code"));
    assertThat(fixture.resolvePath("written")).hasBinaryContent(receipt);
    assertThat(fixture.resolvePath("written.pending")).doesNotExist();
  }

  @Test
  void voteSendsNothingIfAnotherRunFinishesDuringItsInput() throws IOException {
    runWithConcurrentAction(5, "vote --answer bridge=no", "finished", () -> castVote(5, "finished"))
        .assertFailure(1, "already exists", "was not sent");

    assertThat(runCommand("receipt check ./finished").getText("status")).isEqualTo("saved");
    assertThat(fixture.resolvePath("finished.pending")).doesNotExist();
  }

  @Test
  void voteSendsNothingIfAnotherRunIsWaitingForItsOutcome() throws IOException {
    castVote(6, "current").assertSuccess();
    byte[] pendingBallot = encodePendingBallot(6, "current");
    Path pendingFile = fixture.resolvePath("waiting.pending");

    runWithConcurrentAction(
            6, "vote --answer bridge=no", "waiting", () -> Files.write(pendingFile, pendingBallot))
        .assertFailure(1, "another run", "was not sent");

    assertThat(pendingFile).hasBinaryContent(pendingBallot);
    assertThat(runCommand("receipt check ./current").getText("status")).isEqualTo("saved");
  }

  @Test
  void findKeepsAFileThatAppearsDuringItsInput() throws IOException {
    Path file = fixture.resolvePath("found");

    runWithConcurrentAction(7, "receipt find", "found", () -> Files.writeString(file, "other"))
        .assertFailure(1, "already exists, and is not overwritten");

    assertThat(file).hasContent("other");
  }

  /** Runs {@code action} after the command has checked its paths, when it asks for the codes. */
  private static CommandResult runWithConcurrentAction(
      int rollIndex, String command, String receiptName, Callable<?> action) throws IOException {
    InputStream originalInput = System.in;
    System.setIn(
        new ByteArrayInputStream(readCodes(rollIndex).getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] buffer, int offset, int length) {
            if (pos == 0) {
              assertThatCode(action::call).doesNotThrowAnyException();
            }
            return super.read(buffer, offset, length);
          }
        });
    try {
      return runCommand("%s --voter %s --receipt ./%s".formatted(command, rollIndex, receiptName));
    } finally {
      System.setIn(originalInput);
    }
  }

  private static CommandResult castVote(int rollIndex, String receiptName) throws IOException {
    Files.writeString(fixture.resolvePath("codes"), readCodes(rollIndex));
    return runCommand(
        "vote --codes ./codes --answer bridge=yes --voter %s --receipt ./%s"
            .formatted(rollIndex, receiptName));
  }

  private static CommandResult runCommand(String command) {
    return fixture.runCommand(
        command
            + " --addresses ./addresses.json --timeout 120 --json --election-id "
            + manifest.getElectionId());
  }

  private static String readCodes(int rollIndex) throws IOException {
    return String.join(
        "\n",
        List.of(
            fixture.readCodes("registrar-0/mail-merge").get(rollIndex),
            fixture.readCodes("registrar-1/mail-merge").get(rollIndex)));
  }

  /** Returns the pending file that an interrupted cast of the receipt's ballot leaves. */
  private static byte[] encodePendingBallot(int rollIndex, String receiptName) throws IOException {
    Receipt receipt =
        Receipt.parseText(
            manifest.getLogIdentity(), Files.readAllBytes(fixture.resolvePath(receiptName)));
    ByteWriter writer =
        ByteWriter.withLabel("mixvote/v1/pending-ballot")
            .writeHash(manifest.getElectionId())
            .writeUint32(rollIndex);
    BallotEntry.fromEntry(receipt.getEntry()).ballot().encode(writer);
    return writer.toBytes();
  }
}
