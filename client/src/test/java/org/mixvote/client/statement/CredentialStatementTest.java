package org.mixvote.client.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.entry.RevocationReason;
import org.mixvote.election.state.ballots.LoggedRevocation;

/** Compares contents of type 4 with the bytes of the specification. */
class CredentialStatementTest {
  /** Type 4, stage 6, no election key, roll index 7, and one key without a ballot or its time. */
  private static final String PREFIX =
      "040600" + "00000007" + "00000001" + "02".repeat(33) + "0000";

  @Test
  void encodesARevocationAsReasonLogIndexAndTime() {
    String content = PREFIX + "0101" + "0000000000000009" + "00000000000003e8";
    CredentialStatement statement = (CredentialStatement) decodeContent(content);
    assertThat(statement.pollState().stage()).isEqualTo(PollState.Stage.CANCELLED);
    assertThat(statement.isFinal()).isTrue();
    assertThat(statement.findCredential(7).orElseThrow().getRevocation())
        .contains(new LoggedRevocation(9, 1000, RevocationReason.INELIGIBLE));

    ByteWriter writer = new ByteWriter();
    statement.encode(writer);
    assertThat(HexFormat.of().formatHex(writer.toBytes())).isEqualTo(content);
  }

  @Test
  void refusesAContentThatType2Encodes() {
    assertThatThrownBy(() -> decodeContent(PREFIX + "00"))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("type 4");
  }

  private static Statement decodeContent(String hex) {
    return ByteReader.decodeFully(HexFormat.of().parseHex(hex), Statement::decode);
  }
}
