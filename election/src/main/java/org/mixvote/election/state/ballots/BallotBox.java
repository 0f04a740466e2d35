package org.mixvote.election.state.ballots;

import static org.mixvote.election.state.rejection.RejectedEntryException.rejectIf;
import static org.mixvote.election.state.rejection.RejectionCode.ALREADY_VOTED;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.LIMIT_REACHED;
import static org.mixvote.election.state.rejection.RejectionCode.NOT_ON_ROLL;
import static org.mixvote.election.state.rejection.RejectionCode.RATE_LIMITED;
import static org.mixvote.election.state.rejection.RejectionCode.REUSED_EPHEMERAL_KEY;
import static org.mixvote.election.state.rejection.RejectionCode.REVOKED_CREDENTIAL;
import static org.mixvote.election.state.rejection.RejectionCode.REVOKED_INDEX;
import static org.mixvote.election.state.rejection.RejectionCode.STALE_REPLACED_HASH;
import static org.mixvote.election.state.rejection.RejectionCode.UNKNOWN_CREDENTIAL;
import static org.mixvote.election.state.rejection.RejectionCode.UNKNOWN_REPLACED_HASH;

import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.election.entry.ReissueEntry;
import org.mixvote.election.entry.RevocationEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.collection.ByteStringSet;
import org.mixvote.election.state.collection.FingerprintSet;
import org.mixvote.election.state.rejection.RejectedEntryException;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.math.Point;

/** The rules for ballots and roll changes. Each runs all its checks before it changes anything. */
public final class BallotBox {
  public static final int MAXIMUM_REISSUE_COUNT = 15;

  private static final int REVOTE_BURST = 20;

  private final Manifest manifest;
  private final CredentialTable credentials;
  private final ByteStringSet replacedEphemeralKeys;
  private final ByteStringSet replacedHashes;
  private final ByteStringSet revokedKeys;
  private RollChanges rollChanges;

  private BallotBox(
      Manifest manifest,
      CredentialTable credentials,
      ByteStringSet replacedEphemeralKeys,
      ByteStringSet replacedHashes,
      ByteStringSet revokedKeys,
      RollChanges rollChanges) {
    this.manifest = manifest;
    this.credentials = credentials;
    this.replacedEphemeralKeys = replacedEphemeralKeys;
    this.replacedHashes = replacedHashes;
    this.revokedKeys = revokedKeys;
    this.rollChanges = rollChanges;
  }

  public static BallotBox createEmpty(Manifest manifest, CredentialTable credentials) {
    return new BallotBox(
        manifest,
        credentials,
        new FingerprintSet(),
        new FingerprintSet(),
        new FingerprintSet(),
        RollChanges.NONE);
  }

  /** Returns a box with the same content whose changes do not reach this one. */
  public BallotBox createOverlay() {
    return new BallotBox(
        manifest,
        new OverlayCredentialTable(credentials),
        replacedEphemeralKeys.createOverlay(),
        replacedHashes.createOverlay(),
        revokedKeys.createOverlay(),
        rollChanges);
  }

  public RollChanges getRollChanges() {
    return rollChanges;
  }

  public CredentialState getCredential(int rollIndex) {
    CredentialTable.KeyRow key = credentials.getKey(rollIndex);
    return new CredentialState(
        key.keyBytes(),
        credentials.findBallot(rollIndex).map(CredentialTable.BallotRow::ballot),
        key.revocation());
  }

  /** Returns a view of the current ballots. The box must not change afterwards. */
  public CascadeInput createCascadeInput(int voterCount) {
    return new CascadeInput(credentials, manifest.getRollSize(), voterCount);
  }

  /** Makes a verified ballot current, and tells whether it is its credential's first. */
  public boolean addBallot(Ballot ballot, LoggedBallot logged, long timeMs) {
    int rollIndex = ballot.getRollIndex();
    CredentialTable.KeyRow key = requireActiveIndex(rollIndex);
    requireCurrentKey(rollIndex, key, ballot.getCredentialKeyBytes());
    Optional<CredentialTable.BallotRow> current = credentials.findBallot(rollIndex);
    Optional<Hash> currentHash = current.map(row -> row.ballot().ballotHash());
    requireReplacedHash(rollIndex, ballot.getReplacedBallotHash(), currentHash);
    byte[] ephemeralKey = ballot.getEphemeralKeyBytes();
    rejectIf(
        credentials.hasEphemeralKey(ephemeralKey) || replacedEphemeralKeys.contains(ephemeralKey),
        REUSED_EPHEMERAL_KEY,
        () ->
            "the ballot of roll index " + rollIndex + " has the ephemeral key of a logged ballot");
    return recordBallot(BallotSummary.of(ballot), current, logged, timeMs);
  }

  /** Repeats an {@link #addBallot} that has succeeded at this state, without its checks. */
  public boolean restoreBallot(BallotSummary ballot, LoggedBallot logged, long timeMs) {
    return recordBallot(ballot, credentials.findBallot(ballot.rollIndex()), logged, timeMs);
  }

  private boolean recordBallot(
      BallotSummary ballot,
      Optional<CredentialTable.BallotRow> current,
      LoggedBallot logged,
      long timeMs) {
    int rollIndex = ballot.rollIndex();
    long refillTimeMs = 0;
    if (current.isPresent()) {
      refillTimeMs = chargeRevote(rollIndex, current.get().refillTimeMs(), timeMs);
      replacedEphemeralKeys.add(current.get().getEphemeralKeyBytes());
      replacedHashes.add(current.get().ballot().ballotHash().toBytes());
    }
    credentials.putBallot(
        rollIndex, new CredentialTable.BallotRow(logged, ballot.ciphertextBytes(), refillTimeMs));
    Optional<CredentialTable.KeyRow> key = credentials.findChangedKey(rollIndex);
    if (key.isPresent() && key.get().reissueCount() > 0) {
      rollChanges =
          rollChanges.withBallotAfterReissue(
              current.isPresent()
                  && current.get().ballot().logIndex() < key.get().reissueLogIndex());
    }
    return current.isEmpty();
  }

  /** Applies a verified reissue. The credential keeps its ballot and its rate limit. */
  public void reissueCredential(ReissueEntry reissue, long logIndex) {
    int rollIndex = reissue.rollIndex();
    byte[] replacedKey = reissue.replacedKey().toBytes();
    CredentialTable.KeyRow key = requireActiveIndex(rollIndex);
    requireCurrentKey(rollIndex, key, replacedKey);
    int reissueCount = key.reissueCount();
    rejectIf(
        reissueCount == MAXIMUM_REISSUE_COUNT,
        LIMIT_REACHED,
        () -> "roll index %s has been reissued %s times".formatted(rollIndex, reissueCount));
    // A key that returned would revive refused ballots and make a logged reissue valid again.
    Point newKey = reissue.computeNewKey();
    rejectIf(
        newKey.isIdentity()
            || newKey.equals(reissue.replacedKey())
            || revokedKeys.contains(qualifyKey(rollIndex, newKey.toBytes())),
        INVALID_CONTENT,
        () -> "the new key of roll index " + rollIndex + " is the identity or was its key before");

    revokedKeys.add(qualifyKey(rollIndex, replacedKey));
    credentials.putKey(
        rollIndex,
        new CredentialTable.KeyRow(newKey.toBytes(), reissueCount + 1, logIndex, Optional.empty()));
    rollChanges = rollChanges.withReissue();
  }

  /** Applies a verified revocation. It never follows a ballot, so it annuls none. */
  public void revokeIndex(RevocationEntry revocation, long logIndex, long timeMs) {
    int rollIndex = revocation.rollIndex();
    CredentialTable.KeyRow key = requireActiveIndex(rollIndex);
    rejectIf(
        credentials.hasBallot(rollIndex),
        ALREADY_VOTED,
        () -> "roll index " + rollIndex + " has a saved ballot, which nothing annuls");
    requireCurrentKey(rollIndex, key, revocation.revokedKey().toBytes());

    credentials.putKey(
        rollIndex,
        new CredentialTable.KeyRow(
            key.keyBytes(),
            key.reissueCount(),
            key.reissueLogIndex(),
            Optional.of(new LoggedRevocation(logIndex, timeMs, revocation.reason()))));
    rollChanges = rollChanges.withRevocation(revocation.reason());
  }

  private CredentialTable.KeyRow requireActiveIndex(int rollIndex) {
    rejectIf(
        rollIndex >= manifest.getRollSize(),
        NOT_ON_ROLL,
        () ->
            "roll index %s is beyond the roll of %s".formatted(rollIndex, manifest.getRollSize()));
    CredentialTable.KeyRow key = credentials.getKey(rollIndex);
    if (key.revocation().isPresent()) {
      LoggedRevocation revocation = key.revocation().get();
      throw new RejectedEntryException(
          new Rejection(
              REVOKED_INDEX,
              "log entry %s revoked roll index %s at %s, with the reason %s"
                  .formatted(
                      revocation.logIndex(),
                      rollIndex,
                      Instant.ofEpochMilli(revocation.timeMs()),
                      revocation.reason())));
    }
    return key;
  }

  private void requireCurrentKey(int rollIndex, CredentialTable.KeyRow current, byte[] key) {
    boolean isCurrent = Arrays.equals(current.keyBytes(), key);
    rejectIf(
        !isCurrent && revokedKeys.contains(qualifyKey(rollIndex, key)),
        REVOKED_CREDENTIAL,
        () -> "a reissue has replaced this key of roll index " + rollIndex);
    rejectIf(
        !isCurrent, UNKNOWN_CREDENTIAL, () -> "the key is not that of roll index " + rollIndex);
  }

  private void requireReplacedHash(int rollIndex, Optional<Hash> replaced, Optional<Hash> current) {
    if (!manifest.isRevotingAllowed()) {
      rejectIf(
          current.isPresent(),
          ALREADY_VOTED,
          () -> "roll index " + rollIndex + " has a ballot, and revoting is off");
      rejectIf(
          replaced.isPresent(),
          INVALID_CONTENT,
          () -> "the ballot replaces " + replaced.orElseThrow() + ", but revoting is off");
    }
    if (!replaced.equals(current)) {
      boolean isStale = replaced.isEmpty() || replacedHashes.contains(replaced.get().toBytes());
      throw new RejectedEntryException(
          new Rejection(
              isStale ? STALE_REPLACED_HASH : UNKNOWN_REPLACED_HASH,
              "the ballot replaces %s, but the current ballot of roll index %s is %s"
                  .formatted(
                      replaced.map(Hash::toHex).orElse("none"),
                      rollIndex,
                      current.map(Hash::toHex).orElse("none"))));
    }
  }

  /** Takes one token from the credential's bucket, and returns the new refill time. */
  private long chargeRevote(int rollIndex, long refillTimeMs, long timeMs) {
    long intervalMs = manifest.getRevoteIntervalMs();
    long delayMs = refillTimeMs - (REVOTE_BURST - 1) * intervalMs - timeMs;
    rejectIf(
        delayMs > 0,
        RATE_LIMITED,
        () -> "roll index %s may revote in %s ms".formatted(rollIndex, delayMs));
    return Math.max(refillTimeMs, timeMs) + intervalMs;
  }

  private static byte[] qualifyKey(int rollIndex, byte[] key) {
    return new ByteWriter().writeUint32(rollIndex).writeBytes(key).toBytes();
  }
}
