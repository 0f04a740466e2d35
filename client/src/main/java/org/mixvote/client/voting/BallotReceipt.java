package org.mixvote.client.voting;

import java.util.Optional;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.ballot.BallotOpening;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.tlog.checkpoint.Receipt;

/** A verified proof that a ballot is saved. An unverified instance cannot exist. */
public final class BallotReceipt implements SavedBallot {
  private final Receipt receipt;
  private final LogIdentity identity;
  private final Hash ballotHash;
  private final int rollIndex;

  /** Wraps {@code receipt}, which the caller has verified against {@code identity}. */
  BallotReceipt(Receipt receipt, LogIdentity identity) {
    this.receipt = receipt;
    this.identity = identity;
    this.ballotHash = receipt.getLeafHash();
    this.rollIndex = BallotEntry.fromEntry(receipt.getEntry()).ballot().getRollIndex();
  }

  /** Parses and verifies a receipt file. */
  public static BallotReceipt parse(byte[] bytes, Manifest manifest) {
    return parse(bytes, new CheckpointVerifier(manifest.getLogIdentity()));
  }

  /** Parses and verifies a receipt file; share {@code verifier} among many receipts. */
  public static BallotReceipt parse(byte[] bytes, CheckpointVerifier verifier) {
    Receipt receipt = Receipt.parseText(verifier.getIdentity(), bytes);
    receipt.verify(verifier);
    return new BallotReceipt(receipt, verifier.getIdentity());
  }

  /** Returns the content of the receipt file. */
  public byte[] toBytes() {
    return receipt.toText(identity);
  }

  @Override
  public Optional<BallotReceipt> findReceipt() {
    return Optional.of(this);
  }

  @Override
  public Hash getBallotHash() {
    return ballotHash;
  }

  @Override
  public int getRollIndex() {
    return rollIndex;
  }

  @Override
  public long getLogIndex() {
    return receipt.getIndex();
  }

  public CertifiedCheckpoint getCheckpoint() {
    return receipt.getCheckpoint();
  }

  public long getLogSize() {
    return getCheckpoint().getSize();
  }

  public TrackingCode getTrackingCode() {
    return TrackingCode.of(getLogIndex(), ballotHash);
  }

  /** Returns the fingerprint that the voter saw before the ballot was sent. */
  public String computeFingerprint() {
    return BallotOpening.computeFingerprint(
        getCheckpoint().checkpoint().logId(),
        BallotEntry.fromEntry(receipt.getEntry()).ballot().getCiphertextBytes());
  }

  /** Fails the check {@code receipt.credential} if the ballot is another voter's. */
  public void requireRollIndex(int expectedRollIndex) {
    if (rollIndex != expectedRollIndex) {
      throw new VerificationException(
          "receipt.credential",
          "the receipt is for roll index %s, expected %s".formatted(rollIndex, expectedRollIndex));
    }
  }
}
