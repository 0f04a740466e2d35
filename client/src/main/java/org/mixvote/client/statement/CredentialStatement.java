package org.mixvote.client.statement;

import java.util.List;
import java.util.Optional;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.election.state.CredentialRange;

/** States the stage of the polls, and the key and current ballot of consecutive credentials. */
public record CredentialStatement(
    PollState pollState, int firstRollIndex, List<CredentialRecord> credentials)
    implements Statement {
  public static final int MAXIMUM_CREDENTIAL_COUNT = 1024;

  static final int TYPE = 2;

  public CredentialStatement {
    credentials = List.copyOf(credentials);
  }

  /** Describes {@code range}, which was read from {@code firstRollIndex} on. */
  public static CredentialStatement from(int firstRollIndex, CredentialRange range) {
    return new CredentialStatement(
        PollState.from(range.snapshot()),
        firstRollIndex,
        range.credentials().stream()
            .map(state -> new CredentialRecord(state.getKeyBytes(), state.getCurrentBallot()))
            .toList());
  }

  static CredentialStatement decodeContent(ByteReader reader) {
    return new CredentialStatement(
        PollState.decode(reader),
        reader.readUint32(),
        reader.readList(MAXIMUM_CREDENTIAL_COUNT, CredentialRecord::decode));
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
    pollState.encode(writer.writeUint8(TYPE));
    writer
        .writeUint32(firstRollIndex)
        .writeList(credentials, (output, credential) -> credential.encode(output));
  }
}
