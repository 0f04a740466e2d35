package org.mixvote.cli.observer;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.mixvote.cli.ElectionIdOption;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputOptions;
import org.mixvote.client.audit.EntryDescription;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows the log entry that an audit's report cites. */
@Command(name = "entry", description = "Show one log entry with its inclusion proof.")
public final class EntryCommand implements Callable<Integer> {
  @Mixin BoardLocations board;
  @Mixin ElectionIdOption pinned;

  @Option(
      names = "--log-index",
      required = true,
      paramLabel = "INDEX",
      description = "The index of the entry, from 0.")
  long logIndex;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    EntryDescription entry =
        board.callWithSource(
            source -> EntryDescription.readEntry(source, pinned.getElectionId(), logIndex));
    StringBuilder text =
        new StringBuilder(
            "Log entry %s: type %s, author %s\nBoard time: %s\nEntry hash: %s\n"
                .formatted(
                    logIndex,
                    entry.entryType(),
                    entry.author(),
                    Objects.requireNonNullElse(entry.boardTime(), "none"),
                    entry.entryHash()));
    entry
        .fields()
        .forEach(
            (name, value) ->
                text.append("%s: %s\n".formatted(name, OutputOptions.formatJson(value))));
    output.printResult(entry, text + "\n" + entry.proof());
    return ExitStatus.SUCCESS;
  }
}
