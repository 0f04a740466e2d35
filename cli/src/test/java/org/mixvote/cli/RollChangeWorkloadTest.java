package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.cli.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RollChangeWorkloadTest {
  @Test
  @Timeout(300)
  void rehearsalOnRealProcessesRevokesAndReissues(@TempDir Path directory) throws IOException {
    List<String> rows = new ArrayList<>(List.of("time_ms,voter,action,bridge"));
    for (int voter = 0; voter < 10; voter++) {
      rows.add("0,%s,cast,yes".formatted(voter));
    }
    rows.addAll(
        List.of("0,0,revoke,", "0,1,reissue,", "0,1,replay,", "0,1,reissue,", "0,1,cast,no"));
    rows.addAll(
        List.of("0,10,reissue,", "0,10,revoke,", "0,10,cast,no", "0,10,revoke,", "0,10,reissue,"));
    rows.add("500,11,revoke,");
    Files.write(directory.resolve("votes.csv"), rows);
    Files.writeString(
        directory.resolve("election.json"),
        """
        {"roll_size": 12, "revoting_allowed": true, "close_time_ms": 500,
         "questions": [{"id": "bridge", "choices": ["yes", "no"]}]}
        """);
    Path data = directory.resolve("data");

    JsonNode report =
        runCommand(
                "rehearse --replicas 1 --mixers 1 --json --workload ? --data-directory ?",
                directory,
                data)
            .assertSuccess()
            .parseJson();

    assertThat(report.at("/tally/bridge/choices")).hasToString("{\"yes\":9,\"no\":1}");
    assertThat(report.get("refused_cast_count").asInt()).isEqualTo(1);
    assertThat(data.resolve("history.jsonl"))
        .content(UTF_8)
        .contains("[\"already_voted\"]", "[\"revoked_index\"]", "[\"polls_closed\"]");
    assertThat(
            runCommand(
                    "audit ? --election-id ?",
                    data.resolve("archive"),
                    report.get("election_id").asText())
                .assertSuccess()
                .output())
        .contains(
            "Revocations: 0 for paper, 1 ineligible; 11 eligible voters remain",
            "Reissues: 3, of 2 credentials; 2 after the credential had voted",
            "after a reissue: 1; 1 current at the close; 1 replaced");
  }
}
