package org.mixvote.client.statement;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.state.CredentialRange;
import org.mixvote.election.state.ballots.LoggedBallot;

/** States the stage of the polls, and the key and current ballot of consecutive credentials. */
public record CredentialStatement(
    PollState pollState, int firstRollIndex, List<CredentialRecord> credentials)
    implements Statement {
  public static final int MAXIMUM_CREDENTIAL_COUNT = 1024;

  static final int TYPE = 2;

  /** The type of a statement with a ballot's time or a revocation. */
  static final int EXTENDED_TYPE = 4;

  public CredentialStatement {
    credentials = List.copyOf(credentials);
  }

  /** Describes {@code range}, which was read from {@code firstRollIndex} on. */
  public static CredentialStatement from(int firstRollIndex, CredentialRange range) {
    return from(firstRollIndex, range, _ -> Optional.empty());
  }

  /** Also states the times of current ballots that {@code timeSource} returns. */
  public static CredentialStatement from(
      int firstRollIndex,
      CredentialRange range,
      Function<LoggedBallot, Optional<Long>> timeSource) {
    return new CredentialStatement(
        PollState.from(range.snapshot()),
        firstRollIndex,
        range.credentials().stream()
            .map(
                state ->
                    new CredentialRecord(
                        state.getKeyBytes(),
                        state.getCurrentBallot(),
                        state.getCurrentBallot().flatMap(timeSource),
                        state.getRevocation()))
            .toList());
  }

  static CredentialStatement decodeContent(ByteReader reader, boolean isExtended) {
    CredentialStatement statement =
        new CredentialStatement(
            PollState.decode(reader),
            reader.readUint32(),
            reader.readList(
                MAXIMUM_CREDENTIAL_COUNT, input -> CredentialRecord.decode(input, isExtended)));
    if (statement.isExtended() != isExtended) {
      throw new MalformedDataException("a statement of type 4 has no ballot time or revocation");
    }
    return statement;
  }

  public Optional<CredentialRecord> findCredential(int rollIndex) {
    int offset = rollIndex - firstRollIndex;
    return offset >= 0 && offset < credentials.size()
        ? Optional.of(credentials.get(offset))
        : Optional.empty();
  }

  @Override
  public boolean isFinal() {
    return pollState.hasOutcome();
  }

  @Override
  public void encode(ByteWriter writer) {
    boolean isExtended = isExtended();
    pollState.encode(writer.writeUint8(isExtended ? EXTENDED_TYPE : TYPE));
    writer
        .writeUint32(firstRollIndex)
        .writeList(credentials, (output, credential) -> credential.encode(output, isExtended));
  }

  private boolean isExtended() {
    return credentials.stream().anyMatch(CredentialRecord::isExtended);
  }
}
