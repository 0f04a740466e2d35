package org.mixvote.cli.rehearsal;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.TallyText;
import org.mixvote.client.audit.AuditSummary;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.rehearsal.ElectionDay;
import org.mixvote.rehearsal.cluster.ClusterDirectory;
import org.mixvote.rehearsal.cluster.ClusterSizing;
import org.mixvote.rehearsal.cluster.LocalDeployment;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.rehearsal.interactive.BackgroundVoters;
import org.mixvote.rehearsal.interactive.SampleReferendum;
import org.mixvote.rehearsal.setup.RehearsalElection;
import org.mixvote.replica.page.VotingPage;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.HttpListener;
import org.mixvote.transport.http.ListenerLimits;
import org.mixvote.transport.http.Router;

/** An election for people to try in a browser. It runs until the process is stopped. */
final class InteractiveDemo {
  /** The first roll indexes are left to people. */
  static final int SAMPLE_VOTER_COUNT = 10;

  private static final String HOST = "127.0.0.1";

  record SampleVoter(int voter, List<String> codes, String url) {}

  record Invitation(String url, String electionId, String closeFile, List<SampleVoter> voters) {}

  private final RehearsalOptions options;
  private final ClusterDirectory directory;
  private final Path closeFile;
  private final Progress progress;
  private volatile boolean hasReadLine;

  InteractiveDemo(RehearsalOptions options, ClusterDirectory directory) {
    this.options = options;
    this.directory = directory;
    closeFile = directory.root().resolve("close-polls");
    progress = new Progress(options.output::printProgress);
  }

  /** Returns only if the audit fails. */
  int runDemo(VotingPage page, int port, int backgroundVoterCount, int ballotsPerSecond)
      throws IOException, InterruptedException {
    ClusterSizing sizing =
        options.computeSizing(SAMPLE_VOTER_COUNT + backgroundVoterCount, directory, progress);
    RehearsalElection election =
        RehearsalElection.create(
            SampleReferendum.TITLE,
            SampleReferendum.listQuestions(),
            sizing.rollSize(),
            RehearsalElection.createRules(
                /* revotingAllowed= */ true,
                /* revoteIntervalMs= */ 0,
                sizing.computeTimeouts(),
                sizing.computeCascadeSettings(),
                options.shuffle.toSettings()),
            sizing.replicaCount(),
            sizing.mixerCount());
    Files.write(directory.getVotingPageFile(), page.toBytes());
    page.writeBrotliCopy(directory.getVotingPageFile());
    Vertx vertx = VertxFactory.createVertx(1);
    try (LocalDeployment deployment =
        RehearsalOptions.createDeployment(election, directory, sizing, progress)) {
      String url =
          servePage(
              vertx,
              page,
              port,
              election.manifest(),
              () -> deployment.getAddresses().getPublicUrls());
      progress.reportStep("watch the election at " + url + "#page=watch");
      options.startLocalNodes(deployment, sizing, progress);
      try (ElectionDay day =
          new ElectionDay(
              deployment,
              directory,
              options.getStallTimeout(sizing, election.manifest()),
              progress)) {
        AuditSummary audit =
            AuditSummary.from(
                day.runPolls(
                    client -> {
                      printInvitation(election, url);
                      Thread.ofPlatform()
                          .name("console")
                          .daemon()
                          .start(() -> hasReadLine = IO.readln() != null);
                      new BackgroundVoters(election, client)
                          .castUntil(
                              () -> hasReadLine || Files.exists(closeFile),
                              SAMPLE_VOTER_COUNT,
                              ballotsPerSecond);
                    }));
        options.output.printResult(
            audit,
            audit.verified()
                ? TallyText.formatTally(audit.tally())
                : "The audit failed: " + audit.failure());
        if (audit.verified()) {
          progress.reportStep(
              "the audit passed; receipts can be checked at " + url + " until you press Ctrl-C");
          Thread.currentThread().join();
        }
        return ExitStatus.FAILURE;
      }
    } finally {
      vertx.close();
    }
  }

  /** Returns the URL of the page. */
  static String servePage(
      Vertx vertx, VotingPage page, int port, Manifest manifest, Supplier<List<URI>> replicaUrls)
      throws IOException {
    Router router = new Router();
    page.addRoutes(router, manifest, replicaUrls);
    HttpListener listener =
        Futures.await(
            HttpListener.start(
                vertx,
                new HttpServerOptions().setHost(HOST).setPort(port),
                router,
                ListenerLimits.createPublic(manifest.getTrustees().size())));
    return "http://%s:%s/".formatted(HOST, listener.getPort());
  }

  private void printInvitation(RehearsalElection election, String url) {
    String electionId = election.manifest().getElectionId().toHex();
    List<SampleVoter> voters = new ArrayList<>();
    StringBuilder table = new StringBuilder();
    for (int rollIndex = 0; rollIndex < SAMPLE_VOTER_COUNT; rollIndex++) {
      List<String> codes =
          election.deriveCodes(rollIndex).stream().map(VoterCode::exposeText).toList();
      voters.add(
          new SampleVoter(
              rollIndex,
              codes,
              "%s#election=%s&voter=%s&code=%s"
                  .formatted(url, electionId, rollIndex, String.join("&code=", codes))));
      table.append("  %12s  %s%n".formatted(rollIndex, String.join("  ", codes)));
    }
    options.output.printResult(
        new Invitation(url, electionId, closeFile.toString(), voters),
        """

        Polls are open. Vote at %s with one of these credentials:

          Voter number  Code 1                         Code 2
        %s
        The QR code on the letter of voter 0 would open:
          %s

        To close the polls, press Enter or create the file %s
        """
            .formatted(url, table, voters.getFirst().url(), closeFile));
  }
}
