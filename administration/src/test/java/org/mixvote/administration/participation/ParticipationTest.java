package org.mixvote.administration.participation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.administration.TestSetup;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.administration.voters.AssignmentKey;
import org.mixvote.administration.voters.ListOptions;
import org.mixvote.administration.voters.RegisterIdList;
import org.mixvote.administration.voters.VoterList;
import org.mixvote.administration.voters.VoterStore;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.ProgressListener;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.state.InvalidLogException;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestArchive;
import org.mixvote.election.testing.TestElection;

class ParticipationTest {
  private static final TestElection ELECTION = TestSetup.KEYS;

  @TempDir Path directory;

  @Test
  void readsEachVoterOnceFromAClosedBoardWithoutAResult() throws IOException {
    ElectionDriver driver = new ElectionDriver(ELECTION);
    driver.openPolls();
    driver.castBallot(3, 1);
    driver.castBallot(3, 2);
    driver.castBallot(11, 0);
    driver.appendEntry(ELECTION.createReissue(11, 0, 1));
    driver.appendEntry(ELECTION.createReissue(5, 0, 1));
    BallotEntry lateBallot = driver.createBallot(7, 1);
    driver.closePolls();

    assertThat(readBallotIndexes(driver.getLog()).stream()).containsExactly(3, 11);

    List<byte[]> falseLog = new ArrayList<>(driver.getLog());
    falseLog.add(lateBallot.toEntry());
    assertThatThrownBy(() -> readBallotIndexes(falseLog)).isInstanceOf(InvalidLogException.class);
  }

  @Test
  void refusesOpenAndSuspendedPolls() {
    ElectionDriver driver = new ElectionDriver(ELECTION);
    driver.openPolls();
    assertThatThrownBy(() -> readBallotIndexes(driver.getLog()))
        .hasMessageContainingAll("participation.open", "VOTING");

    driver.appendTick(driver.getSnapshot().schedule().closingTimeMs());
    assertThatThrownBy(() -> readBallotIndexes(driver.getLog())).hasMessageContaining("SUSPENDED");
  }

  @Test
  void registrarsWithDifferentlySavedListsWriteTheSameBytesInIdOrder() throws IOException {
    TestSetup setup = new TestSetup(directory);
    exportList(setup, 0, "007", "110");
    exportList(setup, 1, "007", "110");

    assertThat(directory.resolve("participation-0"))
        .hasSameBinaryContentAs(directory.resolve("participation-1"))
        .content(UTF_8)
        .isEqualTo(
            "mixvote/v1/participation,%s\nregister_id,online_ballot\n%s\n",
            setup.getManifest().getElectionId(),
            "7,yes 8,no 9,no 103,no 104,no 105,no 106,no 107,no 108,no 109,no 110,yes 111,no"
                .replace(' ', '\n'));
  }

  @Test
  void givesEachEnvelopeAStatus() throws IOException {
    TestSetup setup = new TestSetup(directory);
    exportList(setup, 0, "007", "110");
    exportList(setup, 1, "007", "110");
    Path envelopes =
        Files.writeString(directory.resolve("ids"), "ID\n7.0\n008\n103\n12\n1-03\n\n1.1E+2\n");

    EnvelopeCheck.checkEnvelopes(
        verifyList(setup, 1, 0),
        new RegisterIdList(envelopes, List.of(), UTF_8, true, false),
        directory.resolve("report"),
        SpreadsheetCsv.COMMA,
        ProgressListener.NONE);

    assertThat(Files.readAllLines(directory.resolve("report")).stream().skip(1))
        .map(line -> line.replaceAll("[\"']", "").replaceFirst(" was rounded.*", ""))
        .containsExactly(
            "2,7,online_ballot,",
            "3,008,no_online_ballot,",
            "4,103,several_envelopes,the id is also on line 6",
            "5,12,not_on_roll,",
            "6,1-03,several_envelopes,the id is also on line 4",
            "8,,unreadable,id 1.1E+2");
  }

  @Test
  void refusesAListThatNotEveryRegistrarSigned() throws IOException {
    TestSetup setup = new TestSetup(directory);
    exportList(setup, 0, "007");
    exportList(setup, 1, "8");

    assertThatThrownBy(() -> verifyList(setup, 0)).hasMessageContaining("none from registrar 1");
    assertThatThrownBy(() -> verifyList(setup, 0, 0)).hasMessageContaining("is a second");
    assertThatThrownBy(() -> verifyList(setup, 0, 1))
        .hasMessageContaining("participation.disagreement");

    // Registrar 1's signature, after the hash that registrar 0 signed.
    byte[] ownFile = Files.readAllBytes(directory.resolve("list-signature-0"));
    byte[] forgedFile = Files.readAllBytes(directory.resolve("list-signature-1"));
    System.arraycopy(ownFile, ownFile.length - 96, forgedFile, ownFile.length - 96, 32);
    Files.write(directory.resolve("list-signature-1"), forgedFile);
    assertThatThrownBy(() -> verifyList(setup, 0, 1))
        .hasMessageContaining("participation.signature");
  }

  @Test
  void refusesAnAlteredList() throws IOException {
    TestSetup setup = new TestSetup(directory);
    exportList(setup, 0, "007");
    exportList(setup, 1, "007");
    Path list = directory.resolve("participation-0");
    Files.writeString(list, Files.readString(list).replace("7,yes", "7,no"));

    assertThatThrownBy(() -> verifyList(setup, 0, 1)).hasMessageContaining("participation.hash");
  }

  @Test
  void keepsSeparatorsOnlyWhereTwoVotersShareTheRest() throws IOException {
    Path register =
        Files.writeString(
            directory.resolve("register"),
            "id,name,address\n1.23,Ann,Way\n12/3,Bob,Way\nÄ-5,Eve,Way\n4-5,Ida,Way\n4.5,Max,Way");
    new VoterList(register, ListOptions.DEFAULT, ProgressListener.NONE)
        .importRows(
            AssignmentKey.generate(),
            Optional.empty(),
            directory.resolve("report"),
            directory.resolve("store"));
    VoterStore voters = new VoterStore(directory.resolve("store"), 5);
    BitSet ballotIndexes = new BitSet();
    for (String name : List.of("Ann", "Ida")) {
      ballotIndexes.set(voters.searchVoters(name, 1).getFirst().rollIndex());
    }

    ParticipationList.writeFile(
        directory.resolve("list"),
        ELECTION.getManifest().getElectionId(),
        voters,
        ballotIndexes,
        ProgressListener.NONE);

    assertThat(Files.readAllLines(directory.resolve("list")).stream().skip(2))
        .containsExactly("45,ambiguous", "a5,no", "1-23,yes", "12-3,no", "123,ambiguous");
  }

  private BitSet readBallotIndexes(List<byte[]> log) throws IOException {
    Path archive = Files.createTempDirectory(directory, "archive");
    new TestArchive(ELECTION, archive).writeLog(log);
    try (BoardSource source = BoardSource.openDirectory(archive)) {
      return OnlineBallots.readRollIndexes(source, ELECTION.getManifest(), (_, _) -> {});
    }
  }

  private void exportList(TestSetup setup, int registrarIndex, String... votedIds)
      throws IOException {
    BitSet ballotIndexes = new BitSet();
    for (String id : votedIds) {
      ballotIndexes.set(setup.findRollIndex(id));
    }
    SignedParticipation.exportList(
        setup.getRegistrar(registrarIndex),
        setup.getManifest(),
        ballotIndexes,
        directory.resolve("participation-" + registrarIndex),
        directory.resolve("list-signature-" + registrarIndex),
        ProgressListener.NONE);
  }

  private SignedParticipation verifyList(TestSetup setup, int... registrarIndexes)
      throws IOException {
    return SignedParticipation.verifyFiles(
        setup.getManifest(),
        directory.resolve("participation-0"),
        IntStream.of(registrarIndexes)
            .mapToObj(index -> directory.resolve("list-signature-" + index))
            .toList());
  }
}
