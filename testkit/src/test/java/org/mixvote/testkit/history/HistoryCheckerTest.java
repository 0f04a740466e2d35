package org.mixvote.testkit.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.testkit.history.RecordedRuns.LATE_ROW;
import static org.mixvote.testkit.history.RecordedRuns.RETRY_ROW;
import static org.mixvote.testkit.history.RecordedRuns.REVOTE_ROW;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Directories;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Bytes;
import org.mixvote.testkit.history.format.Entry;
import org.mixvote.testkit.history.format.Fields;
import org.mixvote.testkit.history.format.Trustee;

/** Alters copies of one real run. The checker does not stop at a violation, so none is masked. */
class HistoryCheckerTest {
  private static final Trustee CHEATER = new Trustee(Trustee.MIXER, 0);
  private static final Trustee HONEST_MIXER = new Trustee(Trustee.MIXER, 1);
  private static final String CHECKPOINTS = "checkpoints.jsonl";
  private static final String OTHER_HASH = "ab".repeat(32);
  private static final int VERDICT_OFFSET = 41;

  @TempDir static Path recording;
  private final Path directory;
  private final RunEditor run;

  HistoryCheckerTest(@TempDir Path directory) {
    this.directory = directory;
    run = new RunEditor(directory);
  }

  @BeforeAll
  static void recordRun() throws Exception {

    RecordedRuns.recordRun(
        recording,
        """
        {"replica_count": 1, "mixer_count": 3, "faults": [
          {"phase": "mixing", "role": "mixer", "index": 0, "action": "cheat",
           "mode": "replace_ciphertext"}]}
        """);
  }

  @BeforeEach
  void copyRun() throws IOException {
    Directories.copyDirectory(recording.resolve("data"), directory);
  }

  @Test
  void acceptsUnalteredRun() {
    assertThat(HistoryChecker.findViolations(directory)).isEmpty();
  }

  @Test
  void refusesAHistoryOfAnotherFormatVersion() throws IOException {
    run.editRow("start", 0, event -> event.put("format_version", 2));
    assertThat(HistoryChecker.findViolations(directory))
        .anyMatch(violation -> violation.message().contains("format_version is 2"));
  }

  @Test
  void acceptsASecondProofOfOneInputButNoneBeforeItsLease() throws IOException {
    run.appendSend("shuffle_reply", event -> event.put("blob_id", OTHER_HASH));
    assertThat(run.listFailedChecks()).isEmpty();

    run.appendSend("shuffle_reply", event -> event.put("log_size", 1));
    assertThat(run.listFailedChecks()).containsExactly("shuffle_sent_before_lease");
  }

  @Test
  void namesTheEquationThatAnAcceptedShuffleFails() throws IOException {
    invertShuffleVerdicts(CHEATER);
    assertThat(HistoryChecker.findViolations(directory))
        .anyMatch(
            violation ->
                violation.message().matches(".*by mixer-0 \\((zero\\.left|list\\.sum)\\).*"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "already_voted",
        "stale_replaced_hash",
        "revoked_credential",
        "not_on_roll",
        "invalid_proof"
      })
  void reportsARefusalWithAFalseCode(String code) throws IOException {
    run.editRow("refused", LATE_ROW, event -> event.put("code", code));
    assertThat(HistoryChecker.findViolations(directory))
        .extracting(Violation::check)
        .containsExactly("refusal_unjustified", "refusal_unsigned");
  }

  @Test
  void acceptsABurstOfTwentyRevotes() throws IOException {
    logRevoteBurst(20);
    assertThat(HistoryChecker.findViolations(directory))
        .extracting(Violation::check)
        .contains("entry_duplicated")
        .doesNotContain("revote_rate_exceeded");
  }

  @Test
  void usesNoOtherMixvotePackage() throws IOException {
    try (Stream<Path> sources = Files.walk(Path.of("src/main/java/org/mixvote/testkit/history"))) {
      assertThat(sources.filter(Files::isRegularFile))
          .isNotEmpty()
          .allSatisfy(
              source ->
                  assertThat(source)
                      .content(UTF_8)
                      .doesNotContainPattern("org\\.mixvote\\.(?!testkit\\.history)"));
    }
  }

  @ParameterizedTest
  @EnumSource(
      value = Check.class,
      mode = EnumSource.Mode.EXCLUDE,
      names = {
        "FACTORS_REUSED",
        "SHUFFLE_SENT_OUT_OF_TURN",
        "SHUFFLE_SENT_BEFORE_PROOF",
        "COMPLAINT_UNPROVEN",
        "REISSUE_UNAUTHORIZED",
        "REISSUE_INVALID",
        "REISSUE_LIMIT_EXCEEDED",
        "COMMITMENT_AFTER_CUT_OFF",
        "OVERDUE_INVALID",
        "VERIFIABLE_SHARE_INVALID",
        "VERIFIABLE_SHARE_UNPROVEN",
        "CLOSE_CONFIRMATION_UNAUTHORIZED",
        "CLOSE_CONFIRMATION_INVALID",
        "EMBARGO_EXTENSION_INVALID",
        "DECRYPTION_UNDER_EMBARGO",
        "DEAL_AFTER_CONFIRMATION",
        "ROLL_CHANGE_NOT_SENT",
        "REFUSED_ROLL_CHANGE_LOGGED",
        "REVOCATION_UNAUTHORIZED",
        "REVOCATION_INVALID",
        "REVOCATION_AFTER_BALLOT",
        "REVOKED_INDEX_USED",
        "CANCELLATION_UNAUTHORIZED",
        "CANCELLATION_INVALID",
        "ENTRY_AFTER_CANCELLATION",
        "ENTRY_OF_OTHER_PROOF",
        "DECRYPTION_OF_CANCELLED_ELECTION"
      })
  void reportsViolation(Check check) throws IOException {
    switch (check) {
      case RECEIPT_INVALID ->
          run.editRow("saved", 3, event -> replaceText(event, "receipt", "(index .*\n).*\n", "$1"));
      case SAVED_BALLOT_LOST -> run.editLog(log -> log.remove(findEntry(log, Entry.BALLOT)));
      case BALLOT_NOT_SENT -> run.editRow("send", 3, event -> event.put("event", "other"));
      case BALLOT_CREDENTIAL -> flipBit(Entry.BALLOT, 10);
      case BALLOT_SIGNATURE -> flipBit(Entry.BALLOT, 266);
      case BALLOT_PROOF -> flipBit(Entry.BALLOT, 201);
      case DEAL_INVALID ->
          run.editLog(log -> RunEditor.flipLastBitOfBody(findEntry(log, Entry.DEAL)));
      case RESCHEDULE_UNAUTHORIZED, RESCHEDULE_INVALID -> flipBit(Entry.RESCHEDULE, 5);
      case HONEST_TRUSTEE_ACCUSED -> // Replica 0 accuses mixer 1.
          run.editLog(
              log ->
                  log.add(
                      new Entry(
                          log.size(), Arrays.copyOf(Bytes.fromHex("2b01010000000001"), 200))));
      case BALLOT_REPLACEMENT -> flipBit(Entry.BALLOT, 40);
      case BALLOT_ORDER -> run.editRow("send", REVOTE_ROW, event -> event.put("row", -1));
      case TALLY_DIFFERS_FROM_VOTES ->
          run.editRow("send", REVOTE_ROW, event -> event.putArray("answers").add(1));
      case CHECKPOINT_UNCERTIFIED ->
          run.editEvents(
              CHECKPOINTS, event -> replaceText(event, "note", "replica/0", "replica/1"));
      case CHECKPOINT_FORK -> flipBit(Entry.TICK, 8);
      case LOG_TRUNCATED ->
          run.editEvents(CHECKPOINTS, event -> replaceText(event, "note", "\n", "\n1000"));
      case REPLICA_STALE -> {
        Path file = directory.resolve(CHECKPOINTS);
        Files.write(file, Files.readAllLines(file).reversed());
      }
      case ENTRY_SIGNATURE -> flipBit(Entry.READY, 7);
      case SHUFFLE_WITHOUT_LEASE -> flipBit(Entry.SHUFFLE, 8);
      case INVALID_SHUFFLE_ACCEPTED -> invertShuffleVerdicts(CHEATER);
      case VALID_SHUFFLE_REJECTED, HONEST_TRUSTEE_EXCLUDED -> invertShuffleVerdicts(HONEST_MIXER);
      case RETRY_NOT_IDEMPOTENT ->
          run.editRow(
              "saved", RETRY_ROW, event -> replaceText(event, "receipt", "index .*", "index 0"));
      case REFUSED_BALLOT_LOGGED -> run.editRow("saved", 3, event -> event.put("event", "refused"));
      case BALLOT_OUTSIDE_POLLS, BALLOT_COPIED, ENTRY_DUPLICATED ->
          run.editLog(log -> log.add(findEntry(log, Entry.BALLOT)));
      case REFUSAL_UNJUSTIFIED ->
          run.editRow("close_requested", 0, event -> event.put("event", "other"));
      case REFUSAL_UNSIGNED ->
          run.editRow("refused", LATE_ROW, event -> event.putArray("statements"));
      case CAST_UNRESOLVED -> run.editRow("saved", 3, event -> event.put("event", "unconfirmed"));
      case REVOTE_RATE_EXCEEDED -> logRevoteBurst(21);
      case TICK_ORDER -> run.editLog(log -> log.add(findEntry(log, Entry.TICK)));
      case HONEST_VERDICT_OVERRULED ->
          run.editLog(
              log -> {
                byte[] verdict = findEntry(log, Entry.VERDICT).bytes().clone();
                verdict[VERDICT_OFFSET] ^= 1;
                log.add(new Entry(log.size(), verdict));
              });
      case RESULT_UNPROVEN -> flipBit(Entry.AGGREGATE_SHARE, 70);
      case RECORD_UNREADABLE -> {
        Archive archive = new Archive(directory.resolve("archive"));
        String blobId =
            findEntry(archive.entries, Entry.PLAINTEXTS).openBody().skipBytes(34).readHash();
        Files.delete(directory.resolve("archive/blob/" + blobId + "/0"));
      }
      case OUTCOME_MISSING -> run.editLog(log -> log.remove(findEntry(log, Entry.RESULT)));
      case TALLY_DIFFERS_FROM_PLAINTEXTS -> flipBit(Entry.RESULT, 57);
      case DECRYPTION_BEFORE_SEAL ->
          run.appendSend("decryption_share", event -> event.put("log_size", 1));
      case DECRYPTION_BEFORE_VERIFICATION ->
          run.appendSend(
              "decryption_share",
              event -> event.withArrayProperty("valid_shuffle_markers").remove(0));
      case DECRYPTION_OF_OTHER_LIST ->
          run.appendSend("decryption_share", event -> event.put("input_hash", OTHER_HASH));
      case SHUFFLE_SENT_BEFORE_LEASE ->
          run.appendSend("shuffle_output", event -> event.put("log_size", 1));
      case SECOND_SHUFFLE ->
          run.appendSend("shuffle_output", event -> event.put("blob_id", OTHER_HASH));
      case SEND_UNRECORDED -> Files.delete(directory.resolve(RunEditor.SENDS));
      case COMPLAINT_UNPROVEN,
          REISSUE_UNAUTHORIZED,
          REISSUE_INVALID,
          REISSUE_LIMIT_EXCEEDED,
          COMMITMENT_AFTER_CUT_OFF,
          OVERDUE_INVALID,
          VERIFIABLE_SHARE_INVALID,
          VERIFIABLE_SHARE_UNPROVEN,
          CLOSE_CONFIRMATION_UNAUTHORIZED,
          CLOSE_CONFIRMATION_INVALID,
          EMBARGO_EXTENSION_INVALID,
          DECRYPTION_UNDER_EMBARGO,
          DEAL_AFTER_CONFIRMATION ->
          throw new AssertionError("EntryCheckerTest causes this violation");
      case ROLL_CHANGE_NOT_SENT,
          REFUSED_ROLL_CHANGE_LOGGED,
          REVOCATION_UNAUTHORIZED,
          REVOCATION_INVALID,
          REVOCATION_AFTER_BALLOT,
          REVOKED_INDEX_USED,
          CANCELLATION_UNAUTHORIZED,
          CANCELLATION_INVALID,
          ENTRY_AFTER_CANCELLATION,
          ENTRY_OF_OTHER_PROOF,
          DECRYPTION_OF_CANCELLED_ELECTION ->
          throw new AssertionError("Version4RulesTest causes this violation");
      case SHUFFLE_SENT_OUT_OF_TURN, SHUFFLE_SENT_BEFORE_PROOF ->
          throw new AssertionError("EarlySendCheckerTest causes this violation");
      case FACTORS_REUSED -> throw new AssertionError("PlantedProofBugTest causes this violation");
    }
    assertThat(HistoryChecker.findViolations(directory))
        .extracting(Violation::check)
        .contains(check.name().toLowerCase(Locale.ROOT));
  }

  private static Entry findEntry(List<Entry> log, int type) {
    return log.stream().filter(entry -> entry.getType() == type).findFirst().orElseThrow();
  }

  private void flipBit(int entryType, int offset) throws IOException {
    run.editLog(log -> findEntry(log, entryType).bytes()[offset] ^= 1);
  }

  /** Repeats voter 0's revote at one board time, under a manifest that limits the rate. */
  private void logRevoteBurst(int revoteCount) throws IOException {
    run.editLog(
        log -> {
          Entry revote =
              log.reversed().stream()
                  .filter(
                      entry ->
                          entry.getType() == Entry.BALLOT && entry.openBody().readInteger(4) == 0)
                  .findFirst()
                  .orElseThrow();
          log.addAll(revote.index(), Collections.nCopies(revoteCount - 1, revote));
        });
    run.editEvents("archive/manifest.json", manifest -> manifest.put("revote_interval_ms", 10_000));
  }

  private void invertShuffleVerdicts(Trustee subject) throws IOException {
    run.editLog(
        log -> {
          for (Entry entry : log) {
            Fields body = entry.openBody();
            if (entry.getType() == Entry.VERDICT
                && body.readInteger(1) == 1
                && body.readTrustee().equals(subject)) {
              entry.bytes()[VERDICT_OFFSET] ^= 1;
            }
          }
        });
  }

  private static void replaceText(ObjectNode event, String key, String pattern, String text) {
    event.put(key, event.required(key).asText().replaceFirst(pattern, text));
  }
}
