package org.mixvote.cli.page;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.BoardOptions;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.ManifestOptions;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.node.ServedPage;
import org.mixvote.replica.page.PageConfiguration;
import org.mixvote.replica.page.VotingPage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Publishes and checks the voting page. */
@Command(
    name = "page",
    description = "Print the voting page's hash, export it for a static host, or verify a host.",
    subcommands = {PageCommand.PrintHash.class, PageCommand.Export.class, PageCommand.Verify.class})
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

  @Command(name = "export", description = "Write the files that a static host serves to voters.")
  static final class Export implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "The directory to create the files in.")
    Path directory;

    @Mixin ManifestOptions manifest;

    @Option(
        names = "--replica",
        required = true,
        paramLabel = "URL",
        split = ",",
        description = "The replicas' public URLs.")
    List<String> replicaUrls;

    @Option(
        names = "--status-url",
        paramLabel = "URL",
        split = ",",
        description = "Mirrors of the signed status, which the page asks before the replicas.")
    List<String> statusUrls = List.of();

    @Mixin VotingPageOption page;
    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      VotingPage bundle = page.readPage();
      PageConfiguration configuration =
          new PageConfiguration(
              manifest.readManifest(),
              replicaUrls.stream().map(BoardOptions::parseUrl).toList(),
              statusUrls.stream().map(BoardOptions::parseUrl).toList());
      Map<String, byte[]> files = bundle.buildFiles(configuration);
      OutputFiles.prepareNewFiles(
          files.keySet().stream().map(directory::resolve).toArray(Path[]::new));
      for (Map.Entry<String, byte[]> file : files.entrySet()) {
        DurableFiles.createFile(directory.resolve(file.getKey()), file.getValue());
      }
      String policy = configuration.formatPolicy();
      output.printResult(
          Map.of("hash", bundle.computeHash().toHex(), "content_security_policy", policy),
          "Wrote the page with hash %s to %s. Serve it with this header:\nContent-Security-Policy: %s"
              .formatted(bundle.computeHash(), directory, policy));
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
      VotingPage expectedPage = page.readPage();
      Hash expectedHash = expectedPage.computeHash();
      ServedPage served = ServedPage.verifyPage(BoardOptions.parseUrl(url), expectedPage);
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
