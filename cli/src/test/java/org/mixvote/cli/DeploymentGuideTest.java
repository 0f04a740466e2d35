package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.cli.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.common.Directories;
import org.mixvote.election.json.Json;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.MixerAddresses;
import org.mixvote.election.participant.ReplicaAddresses;
import org.mixvote.rehearsal.cluster.LoopbackPorts;

/**
 * Follows docs/deployment.md and docs/runbook.md on real processes. The election is a rehearsal
 * only so that it can close when the test is ready, on a machine of any speed.
 */
@Timeout(900)
class DeploymentGuideTest {
  private static final int VOTER_COUNT = 12;
  private static final int REISSUED_VOTER = 4;
  private static final String FAMILY_NAME = "Zumbrunnen";
  private static final String ID_PREFIX = "756.9217.";
  private static final Pattern CODE = Pattern.compile("\\w{4}(-\\w{4}){5}");
  private static final List<String> REPLICAS = listParties("replica", 4);
  private static final List<String> MIXERS = listParties("mixer", 4);
  private static final List<String> REGISTRARS = listParties("registrar", 2);
  private static final List<String> KEY_HOLDERS =
      Stream.of(REPLICAS, MIXERS, REGISTRARS).flatMap(List::stream).toList();
  private static final Map<String, List<String>> PARTIES =
      Map.of(
          "Each replica, mixer and registrar", KEY_HOLDERS,
          "The officials", List.of("officials"),
          "Each registrar", REGISTRARS,
          "One registrar", List.of("registrar-1"),
          "Each replica", REPLICAS,
          "A quorum of replicas", REPLICAS.subList(1, 4),
          "Each mixer", MIXERS,
          "The mixer, on a new machine", List.of("mixer-0"),
          "A voter", List.of("voter"),
          "An auditor", List.of("auditor"));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private GuideRunner guide;
  private String electionId;
  private final List<String> secrets = new ArrayList<>(List.of(FAMILY_NAME, ID_PREFIX));

  @BeforeEach
  void openGuide() throws IOException {
    Map<String, List<String>> parties = new HashMap<>(PARTIES);
    parties.putAll(RunbookDrill.PARTIES);
    guide = new GuideRunner(root, parties);
  }

  @AfterEach
  void killProcesses() {
    guide.close();
  }

  @Test
  void reachesAVerifiedTallyThroughAReissueAPostponementAndARestoredKey() throws Exception {
    try (LoopbackPorts ports = LoopbackPorts.reserveBlock()) {
      setUpElection(ports);
      guide.startServers("replica run");
      guide.startServers("mixer run");
      guide.runBlock("registrar letters");
      waitForPhase("voting");
      castBallots();
      reissueCredential();
      changeRoll();
      postponeClose();
      RunbookDrill drill = new RunbookDrill(guide, root, AddressBook.read(getAddressesFile()));
      drill.diagnoseHealthyNodes();
      drill.recoverLostDisks();

      // Decryption needs three of the four mixers, so without mixer 3 it needs the restored key.
      guide.destroyMachine("mixer-0");
      guide.destroyMachine("mixer-3");
      drill.detectLostMixers();
      guide.startServers("key check");

      runPostponementBlocks();
      waitForPhase("finished");
      verifyResult();
      drill.finishAfterResult();
    }
    assertThat(guide.hasNextBlock()).isFalse();
    assertNoSecretIsPublic();
  }

  private void setUpElection(LoopbackPorts ports) throws Exception {
    AddressBook addresses = ports.allocateAddresses(REPLICAS.size(), MIXERS.size());
    setAddressOptions(addresses);
    guide.runBlock("keygen");
    writeVoterLists();
    assertThat(guide.runBlock("election template")).contains(VOTER_COUNT + " accepted");
    editElectionFile();
    assertThat(guide.runBlock("election draft")).doesNotContain("UNSAFE");
    guide.runBlock("registrar issue");
    guide.runBlock("registrar sign");
    electionId =
        findMatch(
            Pattern.compile("(?<=Election id: )\\w{64}"), guide.runBlock("election manifest"));
    assertThat(AddressBook.read(getAddressesFile())).isEqualTo(addresses);
    guide.setVariable("ELECTION_ID", electionId);
    guide.setVariable("PAGE_URL", addresses.getPublicUrls().getFirst());
    guide.setVariable("VOTER", REISSUED_VOTER);
  }

  private void setAddressOptions(AddressBook addresses) {
    for (int index = 0; index < REPLICAS.size(); index++) {
      ReplicaAddresses replica = addresses.replicas().get(index);
      guide.setAddressOptions(
          REPLICAS.get(index),
          "--node %s --consensus %s --public-url %s --public-listener %s --admin %s"
              .formatted(
                  replica.node(),
                  replica.consensus(),
                  replica.publicUrl(),
                  replica.publicListener(),
                  replica.admin()));
    }
    for (int index = 0; index < MIXERS.size(); index++) {
      MixerAddresses mixer = addresses.mixers().get(index);
      guide.setAddressOptions(
          MIXERS.get(index), "--node %s --admin %s".formatted(mixer.node(), mixer.admin()));
    }
  }

  private void writeVoterLists() throws IOException {
    List<String> rows =
        IntStream.range(0, VOTER_COUNT)
            .mapToObj(
                index -> "%s%s,Zoë %s,Seeweg %s".formatted(ID_PREFIX, index, FAMILY_NAME, index))
            .toList();
    String list = "id,name,address\n" + String.join("\n", rows);
    Files.writeString(Files.createDirectory(root.resolve("officials")).resolve("voters.csv"), list);
    Files.writeString(root.resolve("registrar-0/voters.csv"), list);
    Files.writeString(
        root.resolve("registrar-1/voters.csv"),
        "Stimmregister\r\n\r\nID;Name;Adresse\r\n"
            + String.join("\r\n", rows.reversed()).replace(',', ';'),
        StandardCharsets.UTF_16);
  }

  private void editElectionFile() throws IOException {
    Path file = root.resolve("officials/election.toml");
    Files.writeString(
        file,
        Files.readString(file)
                .replace("roll_size = 1000", "roll_size = " + VOTER_COUNT)
                .replace("2030-03-03 07:00", "2020-03-03 07:00")
                .replace("2030-03-03 21:00", "2130-03-03 21:00")
                .replace("# rehearsal = false", "rehearsal = true")
                .replaceAll("\\w+-\\d\\.json", "inbox/identity-$0")
            + "[timeouts]\nround_timeout_ms = 2000\nlease_base_ms = 20000\ngrace_ms = 2000\n"
            + "[cascade]\nfirst_turn_ms = 38000\nsecond_turn_ms = 76000\n");
  }

  /** Voters 0 to 6 say yes, 7 to 9 no, 10 is blank, and 11 abstains. */
  private void castBallots() throws Exception {
    for (int voter = 0; voter <= 10; voter++) {
      List<String> codes = readFirstCodes(voter);
      if (voter == REISSUED_VOTER) {
        assertThat(guide.runBlock("vote", codes.get(0), codes.get(1), "yes", "cast"))
            .containsSubsequence("Your ballot:", "Yes", "Your ballot is saved");
      } else {
        castVote(voter, codes, voter < 7 ? "yes" : voter < 10 ? "no" : "blank").assertSuccess();
      }
    }
  }

  private void reissueCredential() throws Exception {
    String voterLine =
        "Voter number %s: .*%s \\(id %s\\)"
            .formatted(REISSUED_VOTER, FAMILY_NAME, findId(REISSUED_VOTER));
    guide.setVariable("VOTER_ID", findId(REISSUED_VOTER));
    assertThat(guide.runBlock("reissue propose"))
        .containsPattern(voterLine)
        .contains("has a saved ballot");
    assertThat(guide.runBlock("reissue sign", "yes")).containsPattern(voterLine);
    guide.runBlock("reissue submit");
    guide.runBlock("reissue letter");

    List<String> newCodes = new ArrayList<>();
    for (String registrar : REGISTRARS) {
      newCodes.add(extractCode(Files.readString(root.resolve(registrar + "/new-letter.html"))));
    }
    castVote(REISSUED_VOTER, readFirstCodes(REISSUED_VOTER), "yes").assertFailure(1, "not_on_roll");
    castVote(REISSUED_VOTER, newCodes, "no").assertSuccess();
  }

  private void changeRoll() throws Exception {
    for (String registrar : REGISTRARS) {
      Files.writeString(
          root.resolve(registrar + "/changes.csv"),
          "id,change\n%s,paper\n%s,paper\n%s,reissue\n"
              .formatted(findId(0), findId(11), findId(1)));
    }
    assertThat(guide.runBlock("change-roll sign", "yes")).contains("1 voters get new codes");
    guide.runBlock("change-roll submit");
    assertThat(guide.runBlock("change-roll letters"))
        .contains("1 reissued", "1 revoked", "1 already_voted", "Wrote 1 letters");
  }

  private String findId(int voter) throws IOException {
    return ID_PREFIX
        + findMatch(Pattern.compile("(?<=Seeweg )\\d+"), readMailMergeRow("registrar-0", voter));
  }

  private void postponeClose() throws Exception {
    guide.setVariable("CLOSING_TIME", "2130-03-03 23:00 Europe/Zurich");

    assertThat(runPostponementBlocks())
        .contains("3 March 2130, 23:00 (UTC+01:00)", "2 hours later");

    waitForStatus("close_time_ms", Instant.parse("2130-03-03T22:00:00Z").toEpochMilli());
    Path registrar = root.resolve("registrar-0");
    Path published = guide.getPublicDirectory();
    runCommand(
            "reissue letter ? --postponement ? --address-line Neuweg --key ? --data-directory ? --manifest ? --election-id ? --url https://vote.example.org --output ?",
            published.resolve("reissue.receipt"),
            published.resolve("postponement.receipt"),
            registrar.resolve("secret.key"),
            registrar.resolve("data"),
            published.resolve("manifest.json"),
            electionId,
            registrar.resolve("reprint.html"))
        .assertSuccess();
    assertThat(registrar.resolve("reprint.html"))
        .content(UTF_8)
        .contains("3 March 2130, 23:00", "Neuweg")
        .doesNotContain("Seeweg");
  }

  /** Returns what the signers saw. */
  private String runPostponementBlocks() throws Exception {
    guide.runBlock("postpone propose");
    String signerOutput = guide.runBlock("postpone sign", "yes");
    guide.runBlock("postpone submit");
    return signerOutput;
  }

  private void verifyResult() throws Exception {
    guide.runBlock("export result");
    assertThat(root.resolve("officials/result/result.csv"))
        .content(UTF_8)
        .contains("\"Yes\",6,12,", "\"No\",4,12,", "\"blank\",\"\",\"\",1,12,");
    guide.runBlock("participation export");
    Files.copy(root.resolve("registrar-0/voters.csv"), root.resolve("registrar-1/envelopes.csv"));
    assertThat(guide.runBlock("participation check"))
        .containsPattern("no_online_ballot +1\\s+online_ballot +11\\s");
    assertThat(guide.runBlock("audit"))
        .contains("The election is verified")
        .containsPattern("yes +6\\s+no +4\\s+\\(blank\\) +1");
    assertThat(guide.runBlock("receipt check")).containsIgnoringCase("replaced");
  }

  private void assertNoSecretIsPublic() throws IOException {
    for (String party : KEY_HOLDERS) {
      byte[] seed =
          KeyFile.read(root.resolve("backup-" + party + "/secret.key")).getSeed().exposeBytes();
      secrets.addAll(
          List.of(HexFormat.of().formatHex(seed), new String(seed, StandardCharsets.ISO_8859_1)));
    }
    for (Path directory :
        List.of(
            guide.getPublicDirectory(),
            root.resolve("auditor/archive"),
            root.resolve("officials/result"))) {
      assertThat(Directories.listFiles(directory))
          .isNotEmpty()
          .allSatisfy(
              file ->
                  assertThat(file).content(StandardCharsets.ISO_8859_1).doesNotContain(secrets));
    }
  }

  private List<String> readFirstCodes(int voter) throws IOException {
    return List.of(
        extractCode(readMailMergeRow("registrar-0", voter)),
        extractCode(readMailMergeRow("registrar-1", voter)));
  }

  private String readMailMergeRow(String registrar, int voter) throws IOException {
    return Files.readAllLines(
            Directories.listFiles(root.resolve(registrar + "/mail-merge")).getFirst())
        .get(voter + 1);
  }

  private String extractCode(String letter) {
    secrets.add(findMatch(CODE, letter));
    return secrets.getLast();
  }

  private CommandResult castVote(int voter, List<String> codes, String choice) throws IOException {
    return runCommand(
        "vote --voter ? --codes ? --answer ? --receipt ? --addresses ? --election-id ?",
        voter,
        Files.write(root.resolve("codes"), codes),
        "bridge=" + choice,
        root.resolve("receipt-" + voter),
        getAddressesFile(),
        electionId);
  }

  private void waitForPhase(String phase) throws Exception {
    waitForStatus("phase", phase);
  }

  /** Waits for every replica, so that no later request meets one that lags behind. */
  private void waitForStatus(String key, Object expected) throws Exception {
    for (URI url : AddressBook.read(getAddressesFile()).getPublicUrls()) {
      Polling.waitUntil(
          () -> {
            guide.assertServersAlive();
            try (InputStream status = url.resolve(ElectionStatus.PATH).toURL().openStream()) {
              return Json.decode(status.readAllBytes(), JsonNode.class)
                  .required(key)
                  .asText()
                  .equals(expected.toString());
            } catch (IOException _) {
              return false;
            }
          });
    }
  }

  private Path getAddressesFile() {
    return guide.getPublicDirectory().resolve("addresses.json");
  }

  private static String findMatch(Pattern pattern, String text) {
    assertThat(text).containsPattern(pattern);
    return pattern.matcher(text).results().findFirst().orElseThrow().group();
  }

  private static List<String> listParties(String role, int count) {
    return IntStream.range(0, count).mapToObj(index -> role + "-" + index).toList();
  }
}
