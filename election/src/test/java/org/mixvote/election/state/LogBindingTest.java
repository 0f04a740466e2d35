package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.election.state.Scenarios.ELECTION;
import static org.mixvote.election.state.Scenarios.MANIFEST;
import static org.mixvote.election.state.Scenarios.PLACEHOLDERS;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_SIGNATURE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.tlog.entry.Tick;

/** Replays signatures from a first log in a second log of the same manifest. */
class LogBindingTest {
  private static final TrusteeId AUTHOR = TrusteeId.ofMixer(0);
  private static final Tick SECOND_LOG_TICK = new Tick(ELECTION.getFirstTick().timeMillis() + 1);
  private static final TrusteeEntry FIRST_LOG_DEAL =
      TrusteeEntry.sign(
          MANIFEST,
          ELECTION.getFirstEntryHash(),
          ELECTION.getKey(AUTHOR),
          ELECTION.createDeal(AUTHOR));

  private final ElectionDriver secondLog =
      new ElectionDriver(ELECTION, List.of(SECOND_LOG_TICK.toEntry()));
  private final Hash secondLogHash = secondLog.getSnapshot().getFirstEntryHash();

  @Test
  void onlyTheAuthorCanMoveAnEntryToAnotherLog() {
    TrusteeEntry altered =
        new TrusteeEntry(
            AUTHOR, FIRST_LOG_DEAL.message(), secondLogHash, FIRST_LOG_DEAL.signature());
    assertThat(secondLog.findRejection(FIRST_LOG_DEAL)).contains(INVALID_CONTENT);
    assertThat(secondLog.findRejection(altered)).contains(INVALID_SIGNATURE);
    assertThat(secondLog.findRejection(AUTHOR, FIRST_LOG_DEAL.message())).isEmpty();
  }

  @Test
  void authorCannotNameBlobsThatOnlyAnotherLogHasStored() {
    CommitmentMessage original = PLACEHOLDERS.createCommitment(AUTHOR);
    CommitmentMessage storedAgain =
        new CommitmentMessage(
            ELECTION.acknowledgeBlob(secondLogHash, original.getBlobs().getFirst().reference()),
            ELECTION.acknowledgeBlob(secondLogHash, original.getBlobs().getLast().reference()),
            original.proof());
    assertThat(secondLog.findRejection(AUTHOR, original)).contains(INVALID_SIGNATURE);
    assertThat(secondLog.findRejection(AUTHOR, storedAgain)).isEmpty();
  }

  @Test
  void memoizedEntryIsStillRejectedInAnotherLog() {
    EntryVerifier verifier = new EntryVerifier(MANIFEST);
    byte[] deal = FIRST_LOG_DEAL.toEntry();
    new ElectionState(verifier, ELECTION.getRoll())
        .verifyAndApply(List.of(ELECTION.getFirstTick().toEntry(), deal));
    ElectionState second = new ElectionState(verifier, ELECTION.getRoll());
    assertThatThrownBy(() -> second.verifyAndApply(List.of(SECOND_LOG_TICK.toEntry(), deal)))
        .isInstanceOf(InvalidLogException.class)
        .hasMessageContaining("signed for another log");
  }
}
