package org.mixvote.cli;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.mixvote.administration.draft.DraftFile;
import org.mixvote.administration.draft.ElectionDraft;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.StatusClient;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.ManifestBuilder;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;
import org.mixvote.rehearsal.cluster.LoopbackPorts;
import org.mixvote.replica.Replica;
import org.mixvote.replica.ReplicaConfiguration;
import org.mixvote.replica.ReplicaDecorator;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.admission.TrustedProxies;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.trustee.mixer.Mixer;
import org.mixvote.trustee.mixer.MixerConfiguration;
import org.mixvote.trustee.node.ResourceStack;

/**
 * By default, a binding election of version 4 whose two registrars have imported voters with the
 * ids V0, V1 and so on. Its four replicas and its mixers run in this process.
 */
final class OfficeElection implements AutoCloseable {
  static final int REPLICA_COUNT = 4;
  static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);
  private static final int MIXER_COUNT = 4;

  private final Path directory;
  private final TestElection keys;
  private final Manifest manifest;
  private final LoopbackPorts ports = LoopbackPorts.reserveBlock();
  private final AddressBook addresses = ports.allocateAddresses(REPLICA_COUNT, MIXER_COUNT);
  private final Vertx vertx = VertxFactory.createVertx(1);
  private ResourceStack nodes = new ResourceStack();

  OfficeElection(Path directory, int rollSize) throws IOException {
    this(directory, rollSize, builder -> builder);
  }

  OfficeElection(Path directory, int rollSize, UnaryOperator<ManifestBuilder> settings)
      throws IOException {
    this.directory = directory;
    keys =
        new TestElection(
            REPLICA_COUNT,
            MIXER_COUNT,
            rollSize,
            builder ->
                settings.apply(builder.setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS)));
    issueRoll(rollSize);
    manifest = Manifest.decode(Files.readAllBytes(directory.resolve("manifest.json")));
    addresses.write(directory.resolve("addresses.json"));
    for (int index = 0; index < REPLICA_COUNT; index++) {
      keys.getKey(TrusteeId.ofReplica(index)).write(directory.resolve("key-" + index));
      Replica.initialize(
          directory.resolve("replica-" + index), manifest, keys.getKey(TrusteeId.ofReplica(index)));
    }
  }

  Manifest getManifest() {
    return manifest;
  }

  /** Returns the options that select a registrar's key, directory and manifest. */
  static String formatRegistrarOptions(int index) {
    return " --key ./registrar-%1$s.key --data-directory ./data-%1$s --manifest ./manifest.json"
        .formatted(index);
  }

  /** Runs {@code command} for this election. A word that starts with "./" is a path. */
  CommandResult runCommand(String command) {
    return runSetupCommand(command + " --election-id " + manifest.getElectionId());
  }

  CommandResult runBoardCommand(String command) {
    return runCommand(command + " --addresses ./addresses.json");
  }

  CommandResult runSetupCommand(String command) {
    return new ReleaseFixture(directory).runCommand(command);
  }

  /** Proposes and signs an order in the file {@code name}; returns the command that submits it. */
  String signOrder(String command, String name, String options) {
    runBoardCommand("%s propose --output ./%s %s".formatted(command, name, options))
        .assertSuccess();
    for (int index = 0; index < 3; index++) {
      runCommand(
              "%1$s sign ./%2$s --yes --manifest ./manifest.json --key ./key-%3$s --signature ./%2$s-%3$s"
                  .formatted(command, name, index))
          .assertSuccess();
    }
    return "%1$s submit ./%2$s --receipt ./%2$s.receipt --signature ./%2$s-0 ./%2$s-1 ./%2$s-2"
        .formatted(command, name);
  }

  void startReplicas(int replicaCount, OffsetDateTime time) throws IOException {
    Clock clock =
        Clock.offset(Clock.systemUTC(), Duration.between(Instant.now(), time.toInstant()));
    for (int index = 0; index < replicaCount; index++) {
      ReplicaConfiguration configuration =
          new ReplicaConfiguration(
              manifest,
              () -> addresses,
              keys.getKey(TrusteeId.ofReplica(index)),
              directory.resolve("roll-0"),
              directory.resolve("replica-" + index),
              Optional.empty(),
              Optional.empty(),
              TrustedProxies.NONE);
      nodes.addResource(Replica.start(configuration, ReplicaDecorator.NONE, clock));
    }
  }

  void startMixers() throws IOException {
    startMixers(_ -> OptionalInt.empty());
  }

  void startMixers(IntFunction<OptionalInt> linkRatesMbps) throws IOException {
    for (int index = 0; index < MIXER_COUNT; index++) {
      nodes.addResource(
          Mixer.start(
              new MixerConfiguration(
                  manifest,
                  addresses,
                  keys.getKey(TrusteeId.ofMixer(index)),
                  directory.resolve("mixer-" + index),
                  linkRatesMbps.apply(index),
                  /* alwaysMeasuresLink= */ false)));
    }
  }

  void stopNodes() {
    nodes.close();
    nodes = new ResourceStack();
  }

  VoterClient connectClient() {
    return VoterClient.connect(vertx, manifest, addresses.getPublicUrls());
  }

  URI getReplicaUrl() {
    return addresses.getPublicUrls().getFirst();
  }

  /** Waits until every replica is ready and reports {@code phase}. */
  void waitForPhase(String phase) throws Exception {
    waitForStatus(
        status -> status.phase().equals(phase) && status.replica().availability().equals("ready"));
  }

  void waitForStatus(Predicate<ElectionStatus> condition) throws Exception {
    for (URI url : addresses.getPublicUrls()) {
      try (HttpEndpoint endpoint = HttpEndpoint.open(vertx, url)) {
        Polling.waitUntil(
            () -> condition.test(StatusClient.fetchStatus(endpoint, REQUEST_TIMEOUT).join()));
      }
    }
  }

  /** Audits the running board, exports its result, and returns the English certificate. */
  String exportCertificate() throws IOException {
    runCommand("export result %s --output-directory ./result".formatted(getReplicaUrl()))
        .assertSuccess();
    return Files.readString(directory.resolve("result/certificate-en.html"));
  }

  @Override
  public void close() {
    ResourceStack resources = new ResourceStack();
    resources.addResource(ports);
    resources.addResource(() -> vertx.close().await());
    resources.addResource(nodes);
    resources.close();
  }

  private void issueRoll(int rollSize) throws IOException {
    DraftFile.create(ElectionDraft.from(keys.getManifest())).write(directory.resolve("draft.json"));
    Files.writeString(
        directory.resolve("voters.csv"),
        IntStream.range(0, rollSize)
            .mapToObj("V%1$s,Voter %1$s,Main Street %1$s\n"::formatted)
            .collect(Collectors.joining("", "id,name,address\n", "")));
    for (int index = 0; index < 2; index++) {
      keys.getKeys(Role.REGISTRAR)
          .get(index)
          .write(directory.resolve("registrar-" + index + ".key"));
    }
    for (String step :
        List.of(
            "import ./voters.csv --draft ./draft.json --report ./voter-report-N.csv",
            "issue --roll-part ./part-N",
            "sign --roll-part ./part-0 ./part-1 --roll ./roll-N --signature ./signature-N")) {
      for (String index : List.of("0", "1")) {
        runSetupCommand(
                ("registrar " + step + " --key ./registrar-N.key --data-directory ./data-N")
                    .replace("N", index))
            .assertSuccess();
      }
    }
    runSetupCommand(
            "election manifest --draft ./draft.json --roll ./roll-0 --signature ./signature-0 ./signature-1 --output ./manifest.json")
        .assertSuccess();
  }
}
