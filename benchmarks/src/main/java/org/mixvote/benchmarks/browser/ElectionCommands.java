package org.mixvote.benchmarks.browser;

import io.vertx.core.Vertx;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import org.mixvote.client.board.BoardConnection;
import org.mixvote.client.board.BoardSource;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.ballot.BallotBatchBuilder;
import org.mixvote.crypto.ballot.BallotContext;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.ShuffleSettings;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.MixerAddresses;
import org.mixvote.election.participant.ReplicaAddresses;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.rehearsal.cluster.ClusterDirectory;
import org.mixvote.rehearsal.control.BoardMonitor;
import org.mixvote.rehearsal.control.PollControl;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.rehearsal.control.StallTimeouts;
import org.mixvote.rehearsal.setup.RehearsalElection;
import org.mixvote.rehearsal.workload.WorkloadElection;
import org.mixvote.rehearsal.workload.WorkloadElection.WorkloadQuestion;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Creates, checks and closes the election of a load test, in the directory {@code election}. */
@Command(name = "election", mixinStandardHelpOptions = true)
final class ElectionCommands {
  private static final int BATCH_SIZE = 4096;
  private static final Duration TIMEOUT = Duration.ofMinutes(30);
  private static final Path ROOT = Path.of("election");

  /** Returns once the polls are open and the ballots are built. */
  @Command(name = "create")
  void createElection(
      @Option(names = "--roll-size", required = true) int rollSize,
      @Option(names = "--generator-count", required = true) int generatorCount,
      @Option(names = "--base-port", required = true) int basePort,
      @Parameters(paramLabel = "HOST", description = "The replicas, then the mixer.")
          List<String> hosts)
      throws IOException, InterruptedException {
    AddressBook addresses = createAddresses(hosts, basePort);
    List<WorkloadQuestion> questions =
        List.of(new WorkloadQuestion("bridge", List.of("yes", "no")));
    RehearsalElection election =
        RehearsalElection.create(
            new WorkloadElection(rollSize, true, 0, false, 0, questions),
            addresses.replicas().size(),
            addresses.mixers().size(),
            Timeouts.DEFAULT,
            CascadeSettings.BASE,
            ShuffleSettings.BAYER_GROTH);
    ClusterDirectory.create(ROOT).writeElection(election, addresses, _ -> addresses);
    Files.writeString(ROOT.resolve("election-id"), election.manifest().getElectionId().toHex());
    Vertx vertx = VertxFactory.createVertx(1);
    List<URI> urls = addresses.getPublicUrls();
    BoardConnection board = BoardConnection.connectPublic(vertx, election.manifest(), urls);
    new PollControl(
            election, entry -> board.submitEntry(entry, TIMEOUT), createMonitor(vertx, urls))
        .openPolls();
    BallotContext context =
        Futures.await(
            VoterClient.connect(vertx, election.manifest(), urls).fetchBallotContext(TIMEOUT));
    List<Integer> rollIndexes = new ArrayList<>(IntStream.range(0, rollSize).boxed().toList());
    Collections.shuffle(rollIndexes);
    int ballotCount = rollSize / generatorCount;
    for (int index = 0; index < generatorCount; index++) {
      writeBallots(
          BallotStore.getBallotFile(ROOT, index),
          election,
          context,
          rollIndexes.subList(index * ballotCount, (index + 1) * ballotCount));
    }
  }

  /** Verifies the log against its certified checkpoint, and fails unless it passes the check. */
  @Command(name = "check")
  int checkLog() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(ROOT);
    LogCheck check = new LogCheck();
    for (int index = 0; Files.exists(BallotStore.getBallotFile(ROOT, index)); index++) {
      check.addRecords(new BallotStore(ROOT, index));
    }
    List<URI> urls = AddressBook.read(directory.getAddressesFile()).getPublicUrls();
    BoardSource.openUrls(VertxFactory.createVertx(1), urls)
        .openLog(Manifest.read(directory.getManifestFile()).getLogIdentity())
        .scanEntries(0, entries -> entries.forEach(check::checkEntry));
    System.out.println(check);
    return check.hasPassed() ? 0 : 1;
  }

  @Command(name = "close")
  void closePolls() throws IOException, InterruptedException {
    ClusterDirectory directory = new ClusterDirectory(ROOT);
    Manifest manifest = Manifest.read(directory.getManifestFile());
    List<URI> urls = AddressBook.read(directory.getAddressesFile()).getPublicUrls();
    Vertx vertx = VertxFactory.createVertx(1);
    BoardMonitor monitor = createMonitor(vertx, urls);
    ElectionStatus status = monitor.waitUntil(_ -> Optional.empty());
    long closeTimeMs = System.currentTimeMillis();
    Reschedule reschedule =
        new Reschedule(status.rescheduleCount(), status.scheduledOpenTimeMs(), closeTimeMs);
    List<ReplicaSignature> signatures = new ArrayList<>();
    for (int index = 0; index < manifest.getLogIdentity().getQuorumSize(); index++) {
      KeyFile key = KeyFile.read(directory.getKeyFile(TrusteeId.ofReplica(index)));
      signatures.add(reschedule.sign(manifest, key));
    }
    Futures.await(
        BoardConnection.connectPublic(vertx, manifest, urls)
            .submitEntry(new RescheduleEntry(reschedule, signatures).toEntry(), TIMEOUT));
    ElectionStatus last =
        monitor.waitUntil(
            newest -> Optional.of(newest.phase()).filter(phase -> !phase.equals("finished")));
    System.out.printf(
        Locale.ROOT,
        "close_to_tally_ms=%d %s%n",
        System.currentTimeMillis() - closeTimeMs,
        last.result());
  }

  /** The four ports after {@code basePort} are the public, node, consensus and admin listeners. */
  private static AddressBook createAddresses(List<String> hosts, int basePort)
      throws UnknownHostException {
    List<ReplicaAddresses> replicas = new ArrayList<>();
    for (String host : hosts.subList(0, hosts.size() - 1)) {
      Address publicListener = resolveAddress(host, basePort + 1);
      replicas.add(
          new ReplicaAddresses(
              URI.create("https://" + publicListener.host() + ":" + publicListener.port()),
              publicListener,
              resolveAddress(host, basePort + 2),
              resolveAddress(host, basePort + 3),
              resolveAdminAddress(host, basePort + 4)));
    }
    MixerAddresses mixer =
        new MixerAddresses(
            resolveAddress(hosts.getLast(), basePort + 2),
            resolveAdminAddress(hosts.getLast(), basePort + 4));
    return new AddressBook(replicas, List.of(mixer));
  }

  private static Address resolveAddress(String host, int port) throws UnknownHostException {
    return new Address(InetAddress.getAllByName(host)[0].getHostAddress(), port);
  }

  private static Address resolveAdminAddress(String host, int port) {
    return new Address(host.startsWith("127.") ? host : "127.0.0.1", port);
  }

  /** Writes one ballot entry for each of {@code rollIndexes}, all with the same choice. */
  private static void writeBallots(
      Path file, RehearsalElection election, BallotContext context, List<Integer> rollIndexes)
      throws IOException {
    Point plaintext = election.manifest().getAnswerCodec().encode(List.of(1));
    byte[][] entries = new byte[rollIndexes.size()][];
    Parallelism.forEachIndex(
        Math.ceilDiv(entries.length, BATCH_SIZE),
        batchIndex -> {
          int entryIndex = batchIndex * BATCH_SIZE;
          int[] voters =
              IntStream.range(entryIndex, Math.min(entries.length, entryIndex + BATCH_SIZE))
                  .map(rollIndexes::get)
                  .toArray();
          List<CredentialKey> keys =
              CredentialKey.deriveAll(
                  election.manifest().getNonce(), voters, election::deriveCodes);
          List<BallotBatchBuilder.Request> requests =
              IntStream.range(0, voters.length)
                  .mapToObj(
                      index ->
                          new BallotBatchBuilder.Request(
                              voters[index], keys.get(index), plaintext, Optional.empty()))
                  .toList();
          for (Ballot ballot : BallotBatchBuilder.buildAll(context, requests)) {
            entries[entryIndex++] = new BallotEntry(ballot).toEntry();
          }
        });
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
      for (byte[] entry : entries) {
        output.write(entry);
      }
    }
  }

  private static BoardMonitor createMonitor(Vertx vertx, List<URI> urls) {
    return new BoardMonitor(
        vertx, urls, StallTimeouts.createUniform(TIMEOUT), new Progress(System.err::println));
  }
}
