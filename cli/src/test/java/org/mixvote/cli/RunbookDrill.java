package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.mixvote.common.Directories;
import org.mixvote.election.participant.AddressBook;

/** Runs the shell blocks of docs/runbook.md on the four replicas of the deployment guide. */
final class RunbookDrill {
  static final Map<String, List<String>> PARTIES =
      Map.of(
          "An operator", List.of("replica-1"),
          "Each survivor", List.of("replica-0", "replica-1"),
          "A node with a backup", List.of("replica-2"),
          "A lost replica", List.of("replica-3"));

  private static final Pattern PROGRESS =
      Pattern.compile("Replica (\\d) is at height (\\d+) with prepared round (-?\\d+)");

  private final List<String> remainingBlocks =
      new ArrayList<>(GuideRunner.listBlocks(Files.readString(Path.of("../docs/runbook.md"))));
  private final GuideRunner guide;
  private final Path root;

  RunbookDrill(GuideRunner guide, Path root, AddressBook addresses) throws IOException {
    this.guide = guide;
    this.root = root;
    guide.setVariable("ADMIN", addresses.replicas().get(1).admin());
    guide.setVariable("REPLICA_URL", addresses.getPublicUrls().get(2));
    guide.setVariable("no_proxy", "127.0.0.1");
  }

  void diagnoseHealthyNodes() throws Exception {
    waitForStatus("Ready: +yes");
    assertThat(runBlock("curl"))
        .containsPattern("Source: +replica 1 ")
        .contains("\nok\n", "mixvote_voting 1");
    assertThat(runBlock("--replica")).containsPattern("Source: +replica 2 ");
    assertThat(runBlock("preflight")).contains("PASS  public_url", "PASS  reachability");
    assertThat(runBlock("key check")).contains("works");
  }

  /** Loses two disks, which is one more than four replicas tolerate. */
  void recoverLostDisks() throws Exception {
    runBlock("mixvote backup");
    killReplicas();
    Directories.deleteDirectory(root.resolve("replica-2/data"));
    Directories.deleteDirectory(root.resolve("replica-3/data"));
    runBlock("mixvote restore");
    runBlock("--replacement-disk");
    MatchResult donor =
        PROGRESS
            .matcher(runBlock("recover --data-directory"))
            .results()
            .max(
                Comparator.<MatchResult>comparingLong(match -> Long.parseLong(match.group(2)))
                    .thenComparingLong(match -> Long.parseLong(match.group(3))))
            .orElseThrow();
    guide.setVariable("DONOR_BOARD", root.resolve("replica-" + donor.group(1) + "/data/board"));
    runBlock("--adopt-copy");
    guide.startScript(takeBlock("replica run"));
    waitForStatus("(?s)voting has 4 of 4 replicas.*Ready: +yes");
    runBlock("--require-ready");
  }

  void detectLostMixers() throws Exception {
    waitForStatus("(?s)Unreachable: +mixer 0 .* since .*mixer 3 .* since .*Margins")
        .assertFailure(1, "too few mixers for decryption");
  }

  void finishAfterResult() throws Exception {
    assertThat(runBlock("mixvote audit \"$REPLICA_URL\"")).contains("is verified");
    assertThat(runBlock("archive-of-backup")).contains("Every file matches its hash");
    killReplicas();
    assertThat(runBlock("mixvote archive data")).contains("is verified");
    assertThat(remainingBlocks).as("blocks of the runbook that were not run").isEmpty();
  }

  private void killReplicas() {
    for (int index = 0; index < 4; index++) {
      guide.killServer("replica-" + index);
    }
  }

  private CommandResult waitForStatus(String pattern) throws Exception {
    while (true) {
      guide.assertServersAlive();
      CommandResult result =
          runCommand(
              Clock.systemUTC(),
              "status --require-ready --data-directory ?",
              root.resolve("replica-1/data"));
      if (Pattern.compile(pattern).matcher(result.output()).find()) {
        return result;
      }
      Thread.sleep(500);
    }
  }

  private String runBlock(String text) throws Exception {
    return guide.runScript(takeBlock(text));
  }

  /** Removes and returns the first remaining block that contains {@code text}. */
  private String takeBlock(String text) {
    String block =
        remainingBlocks.stream()
            .filter(candidate -> candidate.contains(text))
            .findFirst()
            .orElseThrow(() -> new AssertionError("the runbook has no block with " + text));
    remainingBlocks.remove(block);
    return block;
  }
}
