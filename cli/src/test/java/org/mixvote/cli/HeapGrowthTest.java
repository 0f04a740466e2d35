package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.manifest.RollSignatures;
import org.mixvote.election.participant.Role;
import org.mixvote.election.testing.TestElection;
import org.mixvote.node.HeapWarmUp;
import org.mixvote.rehearsal.cluster.JavaCommand;
import org.mixvote.tlog.blob.BlobReference;

class HeapGrowthTest {
  /** Prints the heap's size in MiB after a start that must be quick, and after an earlier one. */
  static final class LargeElectionNode {
    public static void main(String[] arguments) {
      TestElection election = new TestElection(4, 1, 10);
      BlobReference roll = Roll.of(new byte[33 * 1_000_000]).getReference();
      Manifest manifest =
          election
              .createBuilder()
              .setRoll(
                  roll,
                  election.getKeys(Role.REGISTRAR).stream()
                      .map(key -> RollSignatures.sign(election.getManifest().getNonce(), roll, key))
                      .toList())
              .build();
      Role role = Role.valueOf(arguments[0]);
      Instant deadline =
          role == Role.MIXER
              ? manifest.getClosingTime().toInstant().minusSeconds(600)
              : manifest.getOpeningTime().toInstant();
      for (Instant now : List.of(deadline, deadline.minusSeconds(1))) {
        System.gc();
        HeapWarmUp.growHeap(manifest, role, now);
        System.gc();
        System.out.println(Runtime.getRuntime().totalMemory() >> 20);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"REPLICA", "MIXER"})
  void heapGrowsOnlyWhileAStartMayBeSlowAndKeepsItsSize(String role) throws IOException {
    List<String> options = List.of("-XX:+UseG1GC", "-Xms16m", "-Xmx800m");
    List<String> command =
        new ArrayList<>(JavaCommand.buildCommand(options, LargeElectionNode.class));
    command.add(role);
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    List<Long> sizes = process.inputReader().lines().map(Long::valueOf).toList();

    assertThat(sizes).hasSize(2);
    assertThat(sizes.getFirst()).isLessThan(512);
    assertThat(sizes.getLast()).isGreaterThanOrEqualTo(512);
  }
}
