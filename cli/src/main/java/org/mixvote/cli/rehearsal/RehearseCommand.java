package org.mixvote.cli.rehearsal;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.UsageException;
import org.mixvote.rehearsal.cluster.ClusterDirectory;
import org.mixvote.rehearsal.workload.Workload;
import org.mixvote.rehearsal.workload.WorkloadReader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Rehearses the workload of a directory. */
@Command(
    name = "rehearse",
    description = "Replay a workload on a new cluster, or in a running rehearsal election.")
public final class RehearseCommand implements Callable<Integer> {
  private static final List<String> MANIFEST_OPTION_NAMES =
      List.of("--mixers", "--replicas", "--shuffle-proof", "--round-limit");

  @Option(
      names = "--workload",
      paramLabel = "DIR",
      description = "A directory with election.json and votes.csv. Optional with --election-id.")
  @Nullable Path workloadDirectory;

  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIR",
      description = "A new or empty directory, or that of a dress rehearsal to resume.")
  Path dataDirectory;

  @Mixin RehearsalOptions rehearsal;

  @Mixin DressOptions dress;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws IOException, InterruptedException {
    rehearsal.validateOptions();
    if (dress.isRequested()) {
      for (String name : MANIFEST_OPTION_NAMES) {
        if (command.commandLine().getParseResult().hasMatchedOption(name)) {
          throw new UsageException(
              "a dress rehearsal excludes " + name + ", which the manifest fixes");
        }
      }
      return dress.joinElection(rehearsal, workloadDirectory, dataDirectory);
    }
    if (workloadDirectory == null) {
      throw new UsageException("--workload is required, unless --election-id is given");
    }
    Workload workload = WorkloadReader.readWorkload(workloadDirectory);
    return rehearsal.runRehearsal(workload, ClusterDirectory.create(dataDirectory));
  }
}
