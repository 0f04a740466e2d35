package org.mixvote.administration.proposal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.administration.TestSetup;
import org.mixvote.administration.output.LocalOffsets;
import org.mixvote.client.statement.CredentialRecord;
import org.mixvote.client.statement.PollState;
import org.mixvote.client.voting.CredentialView;
import org.mixvote.common.Hash;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.state.ballots.LoggedBallot;
import org.mixvote.election.state.time.Schedule;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.entry.Tick;

/** Applies the entries that signature files yield to the state of a binding election. */
class ProposalTest {
  private static final OffsetDateTime LATER = TestElection.CLOSING_TIME.plusMinutes(150);

  @TempDir Path directory;
  private TestSetup setup;
  private Manifest manifest;
  private ElectionState state;

  @BeforeEach
  void runSetup() throws IOException {
    setup = new TestSetup(directory);
    manifest = setup.getManifest();
    state = new ElectionState(manifest, setup.readRoll());
    state.verifyAndApply(List.of(new Tick(1).toEntry()));
  }

  @Test
  void givesNewCodesAtEveryReissue() throws IOException {
    Set<String> codeTexts = new HashSet<>();
    for (int issue = 0; issue < 3; issue++) {
      ReissueProposal proposal = proposeReissue(5, PollState.Stage.OPEN);
      applyProposal(proposal, signReissue(proposal, 1), signReissue(proposal, 0));

      List<VoterCode> codes =
          List.of(
              setup
                  .getRegistrar(0)
                  .getRegistrar()
                  .deriveReissuedCode(proposal.voterNumber(), proposal.replacedKey()),
              setup
                  .getRegistrar(1)
                  .getRegistrar()
                  .deriveReissuedCode(proposal.voterNumber(), proposal.replacedKey()));
      assertThat(getCurrentKey(5))
          .isEqualTo(CredentialKey.derive(manifest.getNonce(), 5, codes).getPublicKeyBytes());
      codes.forEach(code -> codeTexts.add(code.exposeText()));
    }
    assertThat(codeTexts)
        .hasSize(6)
        .doesNotContain(setup.getRegistrar(0).getRegistrar().deriveCode(5).exposeText());
  }

  @Test
  void namesMissingRepeatedAndMisdirectedSignatures() throws IOException {
    ReissueProposal proposal = proposeReissue(5, PollState.Stage.OPEN);
    byte[] first = signReissue(proposal, 0);
    byte[] otherVoter = signReissue(proposeReissue(6, PollState.Stage.OPEN), 1);

    assertThatThrownBy(() -> applyProposal(proposal, first))
        .hasMessageContaining("none from registrar 1");
    assertThatThrownBy(() -> applyProposal(proposal, first, first))
        .hasMessageContaining("second signature file of registrar 0");
    assertThatThrownBy(() -> applyProposal(proposal, first, otherVoter))
        .hasMessageContaining("was made for another proposal");
    byte[] header = ProposalFiles.startSignatureFile(proposal, 1).toBytes();
    System.arraycopy(header, 0, otherVoter, 0, header.length);
    assertThatThrownBy(() -> applyProposal(proposal, first, otherVoter))
        .hasMessageContaining("reissue.signature");
    assertThatThrownBy(() -> proposeReissue(5, PollState.Stage.CLOSED))
        .hasMessageContaining("polls have closed");
  }

  @Test
  void refusesAReissueForASavedBallotOnlyIfRevotingIsOff() {
    CredentialView view =
        new CredentialView(
            new PollState(PollState.Stage.OPEN, Optional.empty()),
            new CredentialRecord(
                getCurrentKey(5),
                Optional.of(new LoggedBallot(Hash.compute(), 7)),
                Optional.empty(),
                Optional.empty()));
    Manifest withoutRevoting = TestSetup.KEYS.createBuilder().setRevotingAllowed(false).build();

    assertThat(ReissueProposal.create(manifest, 5, view).voterNumber()).isEqualTo(5);
    assertThatThrownBy(() -> ReissueProposal.create(withoutRevoting, 5, view))
        .hasMessageContaining("reissue.already_voted");
  }

  @Test
  void postponesTwiceWithAnyQuorum() throws IOException {
    PostponementProposal first = proposePostponement(LATER);
    PostponementProposal outdated = proposePostponement(LATER.plusDays(1));
    assertThatThrownBy(() -> applyProposal(first, signPostponement(first, 0, 3)))
        .hasMessageContainingAll("count is 2, expected 3", "replica 1", "replica 2");

    applyProposal(first, signPostponement(first, 3, 0, 1));
    assertThatThrownBy(() -> applyProposal(outdated, signPostponement(outdated, 0, 1, 2)))
        .hasMessageContaining("reschedule");
    PostponementProposal second = proposePostponement(LATER.plusHours(1));
    applyProposal(second, signPostponement(second, 0, 1, 2, 3));

    assertThat(state.getSnapshot().schedule().closingTimeMs())
        .isEqualTo(Instant.parse("2030-06-02T21:30:00Z").toEpochMilli());
  }

  @Test
  void refusesAnEarlierCloseAndAMistypedMonth() {
    for (OffsetDateTime time :
        List.of(TestElection.CLOSING_TIME, LATER.minusHours(3), LATER.plusMonths(1))) {
      assertThatThrownBy(() -> proposePostponement(time))
          .hasMessageContaining("expected one within 21 days after the current one");
    }
  }

  @Test
  void refusesAClosingTimeThatHasPassed() {
    assertThatThrownBy(
            () ->
                PostponementProposal.create(
                    manifest, CurrentSchedule.createInitial(manifest), LATER, LATER.toInstant()))
        .hasMessageContaining("has passed");
  }

  @Test
  void statesAPostponementAtTheManifestsOffset() {
    assertThat(
            proposePostponement(LATER.withOffsetSameInstant(ZoneOffset.ofHours(-9)))
                .formatText(manifest))
        .contains(
            "Sunday, 2 June 2030, 22:30 (UTC+02:00)",
            "2 hours 30 minutes later",
            "cannot be undone",
            "3 of 4 replicas");
  }

  @ParameterizedTest
  @CsvSource({
    "2030-06-03T12:00+01:00, +02:00",
    "2030-06-03T12:00+03:00, +02:00",
    "2030-06-03T12:00+02:30, +02:00",
    "2030-10-26T12:00+01:00, +02:00",
    "2030-10-27T12:00+01:00, +01:00",
    "2030-10-27T12:00Z, +02:00",
    "2030-10-27T12:00+02:00, +02:00"
  })
  void keepsAnotherOffsetOnlyAfterAClockChange(OffsetDateTime time, ZoneOffset expected) {
    assertThat(LocalOffsets.selectOffset(manifest, time)).isEqualTo(expected);
  }

  @Test
  void readsAProposalOnlyForItsElection() throws IOException {
    Path file = directory.resolve("proposal.json");
    ProposalFiles.writeProposal(file, proposePostponement(LATER));

    assertThat(ProposalFiles.readProposal(file, PostponementProposal.class, manifest))
        .isEqualTo(proposePostponement(LATER));
    assertThatThrownBy(
            () ->
                ProposalFiles.readProposal(
                    file, PostponementProposal.class, TestSetup.KEYS.getManifest()))
        .hasMessageContaining("proposal.election_id");
  }

  @Test
  void namesTheExpectedKindOfFile() throws IOException {
    Path file = directory.resolve("postponement.json");
    ProposalFiles.writeProposal(file, proposePostponement(LATER));

    assertThatThrownBy(() -> ProposalFiles.readProposal(file, ReissueProposal.class, manifest))
        .hasMessageEndingWith("the file must be a proposal from 'reissue propose'");
    assertThatThrownBy(() -> ProposalFiles.readReceipt(file, manifest))
        .hasMessageContaining("the file must be a receipt");
  }

  private ReissueProposal proposeReissue(int rollIndex, PollState.Stage stage) {
    return ReissueProposal.create(
        manifest,
        rollIndex,
        new CredentialView(
            new PollState(stage, Optional.empty()),
            new CredentialRecord(
                getCurrentKey(rollIndex), Optional.empty(), Optional.empty(), Optional.empty())));
  }

  private byte[] getCurrentKey(int rollIndex) {
    return state.readCredentials(rollIndex, 1).credentials().getFirst().getKeyBytes();
  }

  private byte[] signReissue(ReissueProposal proposal, int registrarIndex) throws IOException {
    return proposal.createSignatureFile(manifest, setup.getRegistrar(registrarIndex));
  }

  private PostponementProposal proposePostponement(OffsetDateTime closingTime) {
    Schedule schedule = state.getSnapshot().schedule();
    return PostponementProposal.create(
        manifest,
        new CurrentSchedule(
            schedule.openingTimeMs(),
            schedule.closingTimeMs(),
            schedule.rescheduleCount(),
            schedule.suspendedTimeMs(),
            schedule.hasClosed(),
            OptionalLong.empty(),
            schedule.hasOpened(),
            /* admitsOrders= */ true),
        closingTime,
        Instant.EPOCH);
  }

  private byte[][] signPostponement(PostponementProposal proposal, int... replicaIndexes) {
    return IntStream.of(replicaIndexes)
        .mapToObj(
            index ->
                proposal.createSignatureFile(
                    manifest, TestSetup.KEYS.getKeys(Role.REPLICA).get(index)))
        .toArray(byte[][]::new);
  }

  private void applyProposal(Proposal<?> proposal, byte[]... signatures) throws IOException {
    List<Path> files = new ArrayList<>();
    for (byte[] signature : signatures) {
      files.add(Files.write(directory.resolve("approval-" + files.size()), signature));
    }
    state.verifyAndApply(List.of(ProposalFiles.assembleEntry(proposal, manifest, files).toEntry()));
  }
}
