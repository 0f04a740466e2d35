package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.administration.proposal.ProposalFiles;
import org.mixvote.board.storage.RocksBoardStore;
import org.mixvote.board.storage.StoreOwner;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.node.directory.PinnedNode;
import org.mixvote.replica.Replica;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.trustee.storage.TrusteeDirectory;

/**
 * Opens everything that each release stored. When a test here fails, fix the reader: a fixture is
 * never regenerated.
 */
@Timeout(300)
@ParameterizedClass(name = "{0}")
@EnumSource(CompatibilityTest.Release.class)
class CompatibilityTest {
  enum Release {
    MANIFEST_VERSION_1(
        "0.1.0",
        "3fa7f67b4a1f5dcdc602643849a44724c4b891da68b9f13ce517fd0d3408e7c0",
        "0000-0005-2BGM-W4RD-7CHE-QPWW-CEEV-TRCD",
        279,
        "4621c68993d12bd462cf5253bb0d77f7530ecdf4e7f2d45d79de98fed2036e50",
        9,
        "Soll die Gemeinde die Brücke bauen?",
        32430,
        "(?s).*of roll index 4 at log index 143.*Replica 0 signed that at log size 152.*Replica 1 signed that at log size 153.*"),
    MANIFEST_VERSION_2(
        "194d8c7",
        "757c9b14be75b26e6449baca17efe1f13c5525018a14e412cb5e632340f707c3",
        "0000-0003-DDG2-AB54-XZPH-K2D3-XCMH-WMHY",
        205,
        "6d48c9d174174fcd059010dc5a3eb69169f66e54f31d17f742ac1758f0208557",
        8,
        "Build the bridge?",
        32412,
        "(?s).*of roll index 4 at log index 103.*Replica 0 signed that at log size 122.*Replica 3 signed that at log size 122.*"),
    MANIFEST_VERSION_3(
        "240f5e81",
        "183868972463735cd7ff144a7b7c201048cdde43d3e21b56e26e78f63dfa0a24",
        "0000-0004-446B-D387-5E19-FA2J-F3R7-E0JV",
        234,
        "7e35a639c74e3024c932a3c5741cd0e8873c257b1d8c48c207fab3a3b6762a52",
        8,
        "Build the bridge?",
        23012,
        "(?s).*of roll index 4 at log index 127.*Replica 0 signed that at log size 148.*Replica 3 signed that at log size 148.*"),
    MANIFEST_VERSION_4(
        "0.3.0",
        "b3c7241101cda8884c03c6854beeac1a71cea0115f49239072b9c91b51505ca5",
        "0000-0002-DYMV-FZXT-9VHD-SHRW-EBRS-MJBD",
        334,
        "7d328aac3d8e6dda76040081fc89c8e54dd9f565ffd6f157f83bef766b86edac",
        2,
        "Build the bridge?",
        12112,
        "(?s).*of roll index 4 at log index 134.*Replica 0 signed that at log size 136.*Replica 3 signed that at log size 136.*");

    final String fixtureName;
    final String electionId;
    final String pendingTrackingCode;
    final int archivedLogSize;
    final String archivedRoot;
    final int proofCount;
    final String question;
    final int lastPort;
    final String evidencePattern;

    Release(
        String fixtureName,
        String electionId,
        String pendingTrackingCode,
        int archivedLogSize,
        String archivedRoot,
        int proofCount,
        String question,
        int lastPort,
        String evidencePattern) {
      this.fixtureName = fixtureName;
      this.electionId = electionId;
      this.pendingTrackingCode = pendingTrackingCode;
      this.archivedLogSize = archivedLogSize;
      this.archivedRoot = archivedRoot;
      this.proofCount = proofCount;
      this.question = question;
      this.lastPort = lastPort;
      this.evidencePattern = evidencePattern;
    }
  }

  /** Later than the fixture's last tick, whatever this machine's clock shows. */
  private static final Instant RESTART_TIME = Instant.parse("2028-01-01T00:00:00Z");

  private static final String ID_OPTION = " --election-id ELECTION_ID";
  private static final String MANIFEST_OPTIONS = " --manifest ./public/manifest.json" + ID_OPTION;
  private static final String BOARD_OPTIONS =
      " --addresses ./new-addresses.json --json" + ID_OPTION;
  private static final String LETTER_OPTIONS =
      " --key ./PARTY/secret.key --data-directory ./PARTY/data --url https://vote.example.org"
          + MANIFEST_OPTIONS;
  private static final String POSTPONE_COMMAND =
      "postpone submit ./public/NAME.json --signature ./public/NAME-replica-1.bin ./public/NAME-replica-2.bin ./public/NAME-replica-3.bin";

  @Parameter private Release release;
  private ReleaseFixture fixture;
  private FixtureCluster cluster;

  @BeforeEach
  void extractFixture(@TempDir Path directory) throws Exception {
    fixture = ReleaseFixture.extractRelease(release.fixtureName, directory);
    cluster = new FixtureCluster(fixture);
  }

  @AfterEach
  void stopNodes() throws Exception {
    cluster.stopNodes();
  }

  @ParameterizedTest
  @CsvSource({
    "replica-0,''",
    "registrar-0,''",
    "mixer-0,''",
    "mixer-1,' --passphrase-file ./mixer-1/passphrase'"
  })
  void keyMatchesItsIdentityAndTheManifest(String party, String passphraseOption) {
    String command = "key check --key ./" + party + "/secret.key" + passphraseOption;

    runCommand(command + " --identity ./public/" + party + ".json").assertSuccess();
    runCommand(command + MANIFEST_OPTIONS).assertSuccess();
    runCommand(command + " --identity ./public/replica-1.json").assertFailure(1, "replica-1.json");
  }

  @ParameterizedTest
  @ValueSource(strings = {"registrar-0", "registrar-1"})
  void registrarDirectoryYieldsTheSameCodes(String party) throws IOException {
    String options = LETTER_OPTIONS.replace("PARTY", party);

    runCommand("registrar letters --format csv --output-directory ./letters" + options)
        .assertSuccess();
    runCommand("reissue letter ./public/reissue.receipt --output ./letter.html" + options)
        .assertSuccess();

    assertThat(fixture.readCodes("letters"))
        .hasSize(12)
        .isEqualTo(fixture.readCodes(party + "/mail-merge"));
    assertThat(fixture.readCodes("letter.html"))
        .hasSize(1)
        .isEqualTo(fixture.readCodes(party + "/new-letter.html"));
  }

  @Test
  void draftVoterListAndRollPartsYieldTheSameManifest() {
    String registrar = " --key ./registrar-0/secret.key --data-directory ./rebuilt";

    runCommand(
            "registrar import ./officials/voters.csv --draft ./public/draft.json --report ./report.csv"
                + registrar)
        .assertSuccess();
    runCommand(
            "registrar sign --roll-part ./public/part-registrar-0.bin ./public/part-registrar-1.bin --roll ./roll.bin --signature ./signature.bin"
                + registrar)
        .assertSuccess();
    runCommand(
            "election manifest --draft ./public/draft.json --roll ./roll.bin --signature ./public/signature-registrar-0.bin ./public/signature-registrar-1.bin --output ./manifest.json")
        .assertSuccess();

    assertThat(fixture.resolvePath("manifest.json"))
        .hasSameBinaryContentAs(fixture.resolvePath("public/manifest.json"));
  }

  @Test
  void electionFileAndAddressesKeepTheirMeaning() throws IOException {
    assertThat(runCommand("election preview ./officials/election.toml").assertSuccess().output())
        .contains(release.question, "3 March 2130, 21:00");
    assertThat(AddressBook.read(fixture.resolvePath("public/addresses.json")).getPublicUrls())
        .hasSize(4)
        .endsWith(URI.create("http://127.0.0.1:" + release.lastPort));
  }

  @Test
  void previewTellsWhichKeysLengthenTheTurns() throws IOException {
    Path file = fixture.resolvePath("officials/election.toml");
    String text =
        Files.readString(file).replaceFirst("(?ms)^\\[timeouts].*", "")
            + "\n[timeouts]\nlease_base_ms = 60000\n";
    String command = "election preview ./officials/election.toml";

    Files.writeString(file, text);
    assertThat(runCommand(command).assertSuccess().output())
        .contains("do not lengthen a mixer's turns");

    Files.writeString(file, text + "[cascade]\nfirst_turn_ms = 60000\n");
    assertThat(runCommand(command).assertSuccess().output())
        .contains("the cascade's times are not the defaults")
        .doesNotContain("do not lengthen");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mixer-0", "replica-0", "replica-3"})
  void trusteeRecordsStillForbidASecondInputAndASecondList(String party) throws IOException {
    assertTrusteeRecords(fixture.resolvePath(party + "/data"));
  }

  /** Replica 0 has its log in table files. Replica 3 was killed, and has it in the WAL. */
  @ParameterizedTest
  @ValueSource(strings = {"replica-0", "replica-1", "replica-2", "replica-3"})
  void databaseIsIntactWithoutPeers(String party) throws IOException {
    assertDatabase(fixture.resolvePath(party + "/data"), true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"mixer-0", "replica-0"})
  void backupRestores(String party) throws IOException {
    runCommand("restore --data-directory ./restored --backup ./" + party + "/backup")
        .assertSuccess();

    assertTrusteeRecords(fixture.resolvePath("restored"));
    if (party.startsWith("replica")) {
      assertDatabase(fixture.resolvePath("restored"), false);
    }
  }

  @Test
  void archiveAuditsToTheKnownTally() {
    assertTally(runCommand("audit ./auditor/archive --json" + ID_OPTION), 6, 4);
  }

  @Test
  void auditResumesFromItsStateFile() {
    CommandResult audit =
        runCommand(
            "audit ./auditor/archive --json --state-file ./auditor/audit-state.json" + ID_OPTION);

    assertTally(audit, 6, 4);
    assertThat(audit.output())
        .contains(
            "verified "
                + release.archivedLogSize
                + " entries and "
                + release.proofCount
                + " proofs");
  }

  @Test
  void replicasExtendTheLogAndHonorReceiptsPendingBallotsAndProposals() throws Exception {
    cluster.startReplicas("data", RESTART_TIME);

    assertTally(runCommand("audit" + BOARD_OPTIONS), 6, 4);
    assertThat(checkReceipt("./voter/counted.receipt")).isEqualTo("counted");
    assertThat(checkReceipt("./voter/replaced.receipt")).isEqualTo("replaced");
    assertThat(checkReceipt("./voter/reissued.receipt")).isEqualTo("replaced");
    assertThat(checkReceipt(release.pendingTrackingCode)).isEqualTo("counted");
    assertThat(queryBoard("vote --voter 1 --receipt ./voter/interrupted.receipt", "tracking_code"))
        .isEqualTo(release.pendingTrackingCode);
    assertResubmission(
        "reissue submit ./public/reissue.json --signature ./public/reissue-registrar-0.bin ./public/reissue-registrar-1.bin",
        "reissue.receipt");
    assertResubmission(POSTPONE_COMMAND.replace("NAME", "postponement"), "postponement.receipt");
  }

  @Test
  void reissueGetsItsReceiptFromOneReachableReplica() throws Exception {
    String urls = listOneWorkingUrl(cluster.startReplicas("data", RESTART_TIME));

    CommandResult result =
        runCommand(
            "reissue submit ./public/reissue.json --signature ./public/reissue-registrar-0.bin ./public/reissue-registrar-1.bin --receipt ./new.receipt --timeout 10 --replica "
                + urls
                + ID_OPTION);

    // That replica collects its peers' statements on the credential.
    assertThat(result.assertSuccess().output()).contains("The change is in effect");
    assertThat(fixture.resolvePath("new.receipt")).isNotEmptyFile();
  }

  @Test
  void supersededPostponementIsNotInEffectAtOneReachableReplica() throws Exception {
    String urls = listOneWorkingUrl(cluster.startReplicas("data", RESTART_TIME));

    CommandResult result =
        runCommand(
            POSTPONE_COMMAND.replace("NAME", "postponement")
                + " --receipt ./new.receipt --timeout 10 --replica "
                + urls
                + ID_OPTION);

    assertThat(result.assertSuccess().output())
        .contains("may have superseded it")
        .doesNotContain("in effect");
  }

  /** The trustees must derive the secrets behind their logged deals and commitments again. */
  @Test
  void electionWithOpenPollsRunsToItsResult() throws Exception {
    cluster.startReplicas("voting-data", RESTART_TIME);
    cluster.startMixers("voting-data", 0);
    assertThat(queryBoard("status", "phase")).isEqualTo("voting");

    Files.write(
        fixture.resolvePath("codes"),
        List.of(
            fixture.readCodes("registrar-0/mail-merge").getLast(),
            fixture.readCodes("registrar-1/mail-merge").getLast()));
    String findCommand = "receipt find --voter 11 --codes ./codes";
    String oldFingerprint =
        runCommand(findCommand + BOARD_OPTIONS)
            .assertSuccess()
            .parseJson()
            .path("fingerprint")
            .asText();
    CommandResult vote =
        runCommand(
                "vote --voter 11 --codes ./codes --answer bridge=no --receipt ./new.receipt"
                    + BOARD_OPTIONS)
            .assertSuccess();
    for (String name : List.of("postponement", "early-close")) {
      runCommand(
              (POSTPONE_COMMAND + " --receipt ./NAME.receipt").replace("NAME", name)
                  + BOARD_OPTIONS)
          .assertSuccess();
    }
    cluster.waitForPhase("finished");

    assertTally(runCommand("audit" + BOARD_OPTIONS), 7, 4);
    assertThat(checkReceipt("./voter/counted.receipt")).isEqualTo("counted");
    assertThat(checkReceipt("./new.receipt")).isEqualTo("counted");
    // The stored archive continues the same log without that ballot.
    runCommand("receipt check ./new.receipt --archive ./auditor/archive" + ID_OPTION)
        .assertFailure(1, "the board contradicts");
    assertThat(queryBoard(findCommand, "fingerprint"))
        .isEqualTo(vote.getText("fingerprint"))
        .isNotEqualTo(oldFingerprint);
    assertThat(queryBoard(findCommand + " --receipt ./found.receipt", "status"))
        .isEqualTo("counted");
    Path foundFile = fixture.resolvePath("found.receipt");
    Files.writeString(foundFile, Files.readString(foundFile).replace("\n", "\r\n"));
    assertThat(checkReceipt("./found.receipt")).isEqualTo("counted");
    runCommand("receipt check ./absent.receipt" + BOARD_OPTIONS).assertFailure(1, "no such file");
  }

  /** Version 1 has no suspension, so its polls close at the first tick after the outage. */
  @Test
  void electionPastItsClosingTimeRunsToItsResult() throws Exception {
    cluster.startReplicas("voting-data", Instant.parse("2131-01-01T00:00:00Z"));
    cluster.startMixers("voting-data", 0);
    if (release != Release.MANIFEST_VERSION_1) {
      cluster.confirmClose();
    }
    cluster.waitForPhase("finished");

    assertTally(runCommand("audit" + BOARD_OPTIONS), 7, 3);
    assertThat(checkReceipt("./voter/reissued.receipt")).isEqualTo("counted");
  }

  @Test
  void evidenceStillProvesItsContradiction() {
    assertThat(
            runCommand("receipt verify-evidence ./voter/evidence.json" + MANIFEST_OPTIONS)
                .assertSuccess()
                .output())
        .matches(release.evidencePattern);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource
  void fileOfALaterVersionIsRefused(String path, String command) throws IOException {
    Path file = fixture.resolvePath(path);
    Files.writeString(
        file, Files.readString(file).replaceFirst("(\"format_version\" ?: ?)1", "$199"));

    runCommand(command).assertFailure(1, path, "format_version is 99");
  }

  static Stream<Arguments> fileOfALaterVersionIsRefused() {
    String keyCheck = "key check --key ./mixer-0/secret.key --identity ./public/mixer-0.json";
    return Stream.of(
        Arguments.of("mixer-0/secret.key", keyCheck),
        Arguments.of("public/mixer-0.json", keyCheck),
        Arguments.of("public/draft.json", "election preview ./public/draft.json"),
        Arguments.of(
            "public/addresses.json", "status --addresses ./public/addresses.json" + ID_OPTION),
        Arguments.of(
            "public/reissue.json", "reissue show ./public/reissue.json" + MANIFEST_OPTIONS),
        Arguments.of(
            "public/postponement.json",
            "postpone show ./public/postponement.json" + MANIFEST_OPTIONS),
        Arguments.of(
            "mixer-0/data/pinned/node.json",
            "backup --data-directory ./mixer-0/data --output-directory ./backup"),
        Arguments.of(
            "registrar-0/data/signed-roll.json",
            "registrar letters --output-directory ./letters"
                + LETTER_OPTIONS.replace("PARTY", "registrar-0")),
        Arguments.of(
            "voter/evidence.json",
            "receipt verify-evidence ./voter/evidence.json" + MANIFEST_OPTIONS),
        Arguments.of(
            "auditor/audit-state.json",
            "audit ./auditor/archive --state-file ./auditor/audit-state.json" + ID_OPTION));
  }

  private static String listOneWorkingUrl(AddressBook addresses) {
    return "%1$s,%1$s/absent".formatted(addresses.getPublicUrls().getFirst());
  }

  private CommandResult runCommand(String command) {
    return fixture.runCommand(command.replace("ELECTION_ID", release.electionId));
  }

  private String checkReceipt(String receipt) {
    return queryBoard("receipt check " + receipt, "status");
  }

  private String queryBoard(String command, String key) {
    return runCommand(command + BOARD_OPTIONS).assertSuccess().getText(key);
  }

  /** The files must assemble to the logged entry, so that the board answers with its index. */
  private void assertResubmission(String command, String receiptName) throws IOException {
    Receipt expected =
        ProposalFiles.readReceipt(
            fixture.resolvePath("public/" + receiptName), fixture.readManifest());
    assertThat(queryBoard(command + " --receipt ./" + receiptName, "log_index"))
        .isEqualTo(Long.toString(expected.getIndex()));
  }

  private static void assertTally(CommandResult audit, int yesCount, int noCount) {
    assertThat(audit.assertSuccess().parseJson().required("tally"))
        .hasToString(
            "{\"bridge\":{\"choices\":{\"yes\":%s,\"no\":%s},\"blank\":1}}"
                .formatted(yesCount, noCount));
  }

  private void assertDatabase(Path dataDirectory, boolean expectedIntact) throws IOException {
    PinnedNode node = PinnedNode.read(dataDirectory);
    try (RocksBoardStore store =
        RocksBoardStore.open(
            Replica.getBoardDirectory(dataDirectory),
            new StoreOwner(node.electionId(), node.index()))) {
      assertThat(store.readDiskStatus().isIntact()).isEqualTo(expectedIntact);
      assertThat(store.readRoot(release.archivedLogSize).toHex()).isEqualTo(release.archivedRoot);
    }
  }

  /** An unreadable record counts as absent, so only a refusal shows that it was read. */
  private void assertTrusteeRecords(Path dataDirectory) throws IOException {
    PinnedNode node = PinnedNode.read(dataDirectory);
    Path path =
        node.toTrustee().isMixer() ? dataDirectory : Replica.getTrusteeDirectory(dataDirectory);
    Hash otherList = Hash.compute(new byte[0]);
    try (TrusteeDirectory directory =
        TrusteeDirectory.open(path, node.electionId(), node.toTrustee())) {
      assertThat(directory.readCheckpoint().orElseThrow().checkpoint().logId().toHex())
          .isEqualTo(release.electionId);
      assertThatThrownBy(() -> directory.bindDecryptedList(otherList))
          .hasMessageContaining("was decrypted");
      // The Bayer-Groth proof has no generations.
      if (node.toTrustee().isMixer() && release != Release.MANIFEST_VERSION_4) {
        assertThatThrownBy(() -> directory.bindGeneration(0, otherList))
            .hasMessageContaining("generation 0 was used on input");
      }
    }
  }
}
