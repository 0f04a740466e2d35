package org.mixvote.client.receipt;

import java.io.IOException;
import java.util.Optional;
import org.mixvote.audit.source.LogSelection;
import org.mixvote.audit.source.TiledLog;
import org.mixvote.client.board.BoardSource;
import org.mixvote.client.statement.CredentialStatement;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.CredentialView;
import org.mixvote.client.voting.TrackingCode;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.state.ballots.LoggedBallot;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.Receipt;

/**
 * Answers voters from a certified log that holds the outcome. Such a log cannot be stale, so its
 * source needs no trust: one replica, a mirror or an archive suffices. Opening it reads the roll
 * and every entry, and relies on the certifying quorum for the proofs, which only an audit checks.
 */
public final class FinishedLog implements BallotLookup {
  private final Manifest manifest;
  private final TiledLog log;
  private final ElectionState state;

  private FinishedLog(Manifest manifest, TiledLog log, ElectionState state) {
    this.manifest = manifest;
    this.log = log;
    this.state = state;
  }

  /** Reads the log from {@code source}, and throws if it ends before the outcome. */
  public static FinishedLog read(BoardSource source, Hash electionId) throws IOException {
    Manifest manifest = source.readManifest(electionId);
    LogSelection selection = source.selectLog(manifest.getLogIdentity());
    TiledLog log = selection.log();
    ElectionState state = new ElectionState(manifest, source.readRoll(manifest));
    log.scanEntries(0, state::replayVerifiedEntries);
    if (state.getSnapshot().getOutcome().isEmpty()) {
      throw new IOException(
          "this copy of the log ends after %s entries, before the outcome. Until the outcome, only %s running replicas can tell which ballot is current%s"
              .formatted(
                  log.getCheckpoint().getSize(),
                  manifest.getLogIdentity().getWeakQuorumSize(),
                  selection.formatWarnings()));
    }
    return new FinishedLog(manifest, log, state);
  }

  @Override
  public Manifest getManifest() {
    return manifest;
  }

  @Override
  public CredentialView readCredential(int rollIndex) {
    CredentialView.requireRollIndex(manifest, rollIndex);
    return CredentialView.of(
        CredentialStatement.from(rollIndex, state.readCredentials(rollIndex, 1)));
  }

  @Override
  public Optional<BallotReceipt> findBallot(TrackingCode code) throws IOException {
    if (code.getLogIndex() >= log.getCheckpoint().getSize()) {
      return Optional.empty();
    }
    Receipt receipt = log.buildReceipt(code.getLogIndex());
    return Optional.of(receipt)
        .filter(found -> BallotEntry.isBallot(found.getEntry()))
        .map(found -> BallotReceipt.parse(found.toText(manifest.getLogIdentity()), manifest))
        .filter(found -> found.getTrackingCode().equals(code));
  }

  /** A contradiction has no evidence file: the receipt and this log are the evidence. */
  @Override
  public ReceiptCheck checkReceipt(BallotReceipt receipt) throws IOException {
    CredentialView view = readCredential(receipt.getRollIndex());
    Optional<LoggedBallot> currentBallot = view.credential().getCurrentBallot();
    ReceiptStatus status;
    if (!isConsistentWith(receipt)) {
      status = ReceiptStatus.CONTRADICTED;
    } else if (currentBallot.orElseThrow().ballotHash().equals(receipt.getBallotHash())) {
      status = ReceiptChecker.getCurrentBallotStatus(view.pollState());
    } else {
      status = ReceiptStatus.REPLACED;
    }
    return new ReceiptCheck(status, currentBallot, Optional.empty());
  }

  /** The log grows after the outcome, so a receipt's checkpoint may be newer than this copy. */
  private boolean isConsistentWith(BallotReceipt receipt) throws IOException {
    CertifiedCheckpoint checkpoint = receipt.getCheckpoint();
    return findBallot(receipt.getTrackingCode())
            .filter(logged -> logged.getBallotHash().equals(receipt.getBallotHash()))
            .isPresent()
        && (checkpoint.getSize() > log.getCheckpoint().getSize()
            || log.computeRoot(checkpoint.getSize()).equals(checkpoint.getRoot()));
  }
}
