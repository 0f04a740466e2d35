package org.mixvote.cli.page;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.BoardOptions;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputOptions;
import org.mixvote.common.Hash;
import org.mixvote.node.ServedPage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Publishes and checks the hash of the voting page. */
@Command(
    name = "page",
    description = "Print the voting page's hash, or compare it with what a host serves.",
    subcommands = {PageCommand.PrintHash.class, PageCommand.Verify.class})
public final class PageCommand {
  @Command(name = "hash", description = "Print the SHA-256 hash and the path of the local bundle.")
  static final class PrintHash implements Callable<Integer> {
    @Mixin VotingPageOption page;
    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      String hash = page.readPage().computeHash().toHex();
      output.printResult(
          Map.of("hash", hash, "file", page.file.toString()), hash + "  " + page.file);
      return ExitStatus.SUCCESS;
    }
  }

  @Command(
      name = "verify",
      description = "Compare the page that a host serves with the local bundle.")
  static final class Verify implements Callable<Integer> {

    @Parameters(paramLabel = "URL", description = "The address that voters open.")
    String url;

    @Option(
        names = "--election-id",
        paramLabel = "HEX",
        description = "Require that the host's election.json names this election.")
    @Nullable Hash electionId;

    @Mixin VotingPageOption page;
    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      Hash expectedHash = page.readPage().computeHash();
      ServedPage served = ServedPage.fetchPage(BoardOptions.parseUrl(url));
      served.requireHash(expectedHash);
      if (electionId != null) {
        served.requireElection(electionId);
      }
      Map<String, String> result = new TreeMap<>(Map.of("hash", expectedHash.toHex()));
      served.electionId().ifPresent(id -> result.put("election_id", id.toHex()));
      output.printResult(
          result,
          "The host serves the expected page: %s\nIt serves %s."
              .formatted(expectedHash, served.describeElection()));
      return ExitStatus.SUCCESS;
    }
  }
}
