package org.mixvote.client.statement;

import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.election.entry.RevocationReason;
import org.mixvote.election.state.ballots.LoggedBallot;
import org.mixvote.election.state.ballots.LoggedRevocation;
import org.mixvote.math.Point;

/** A credential's current public key, and its current ballot or its revocation. */
public final class CredentialRecord {
  private final byte[] publicKeyBytes;
  private final Optional<LoggedBallot> currentBallot;
  private final Optional<Long> ballotTimeMs;
  private final Optional<LoggedRevocation> revocation;

  public CredentialRecord(
      byte[] publicKeyBytes,
      Optional<LoggedBallot> currentBallot,
      Optional<Long> ballotTimeMs,
      Optional<LoggedRevocation> revocation) {
    this.publicKeyBytes = publicKeyBytes.clone();
    this.currentBallot = currentBallot;
    this.ballotTimeMs = ballotTimeMs;
    this.revocation = revocation;
  }

  static CredentialRecord decode(ByteReader reader, boolean isExtended) {
    return new CredentialRecord(
        reader.readBytes(Point.BYTE_COUNT),
        reader.readOptional(input -> new LoggedBallot(input.readHash(), input.readUint64())),
        isExtended ? reader.readOptional(ByteReader::readUint64) : Optional.empty(),
        isExtended ? reader.readOptional(CredentialRecord::decodeRevocation) : Optional.empty());
  }

  public byte[] getPublicKeyBytes() {
    return publicKeyBytes.clone();
  }

  public Optional<LoggedBallot> getCurrentBallot() {
    return currentBallot;
  }

  /** Returns the board time of the current ballot, if the request asked for it. */
  public Optional<Long> getBallotTimeMs() {
    return ballotTimeMs;
  }

  public Optional<LoggedRevocation> getRevocation() {
    return revocation;
  }

  /** Tells whether this record has a field that only the extended encoding holds. */
  boolean isExtended() {
    return ballotTimeMs.isPresent() || revocation.isPresent();
  }

  void encode(ByteWriter writer, boolean isExtended) {
    writer
        .writeBytes(publicKeyBytes)
        .writeOptional(
            currentBallot,
            (output, ballot) ->
                output.writeHash(ballot.ballotHash()).writeUint64(ballot.logIndex()));
    if (isExtended) {
      writer
          .writeOptional(ballotTimeMs, ByteWriter::writeUint64)
          .writeOptional(revocation, CredentialRecord::encodeRevocation);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CredentialRecord credential
        && Arrays.equals(publicKeyBytes, credential.publicKeyBytes)
        && currentBallot.equals(credential.currentBallot)
        && ballotTimeMs.equals(credential.ballotTimeMs)
        && revocation.equals(credential.revocation);
  }

  @Override
  public int hashCode() {
    return Objects.hash(Arrays.hashCode(publicKeyBytes), currentBallot, ballotTimeMs, revocation);
  }

  private static LoggedRevocation decodeRevocation(ByteReader reader) {
    RevocationReason reason = RevocationReason.decode(reader);
    return new LoggedRevocation(reader.readUint64(), reader.readUint64(), reason);
  }

  private static void encodeRevocation(ByteWriter writer, LoggedRevocation revocation) {
    revocation.reason().encode(writer);
    writer.writeUint64(revocation.logIndex()).writeUint64(revocation.timeMs());
  }
}
