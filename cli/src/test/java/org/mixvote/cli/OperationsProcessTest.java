package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.cli.CommandResult.runCommand;
import static org.mixvote.cli.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.Directories;
import org.mixvote.common.DurableFiles;
import org.mixvote.election.json.Json;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;
import org.mixvote.node.AdminClient;
import org.mixvote.rehearsal.cluster.JavaCommand;
import org.mixvote.rehearsal.cluster.LoopbackPorts;
import org.mixvote.replica.ReplicaAdmin;

/** One replica and one mixer, as processes that get only a data directory. */
@Timeout(600)
class OperationsProcessTest {
  private static final TrusteeId REPLICA = TrusteeId.ofReplica(0);
  private static final TrusteeId MIXER = TrusteeId.ofMixer(0);
  private static final String PASSPHRASE = "an unguessable passphrase";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Map<TrusteeId, Process> processes = new HashMap<>();
  private OperatorFiles files;
  private AddressBook addresses;

  @AfterEach
  void killProcesses() {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void nodesRunReportBackUpMoveAndStop() throws Exception {
    // The processes use the system's clock, so the polls must lie in its future.
    OffsetDateTime openingTime =
        OffsetDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.DAYS).plusYears(10);
    files =
        new OperatorFiles(
            directory,
            new TestElection(
                1,
                1,
                10,
                builder ->
                    builder.setOpeningTime(openingTime).setClosingTime(openingTime.plusHours(14))));
    try (LoopbackPorts ports = LoopbackPorts.reserveBlock()) {
      addresses = ports.allocateAddresses(1, 1);
      initializeNodes();
      startNode(MIXER);
      waitUntil(() -> readAdminPath(MIXER, "/healthz").equals("ok\n"));
      assertThat(readAdminPath(MIXER, "/readyz")).contains("no certified checkpoint");
      assertThat(runOnNode("preflight", MIXER).output())
          .contains("0 of the other nodes' 2", "Connection refused");

      startNode(REPLICA);
      waitUntil(
          () -> readAdminPath(MIXER, "/metrics").contains("mixvote_precomputation_finished 1"));
      assertThat(runOnNode("preflight", MIXER).output()).contains("2 of the other nodes' 2");
      assertThat(runOnNode("status", MIXER).assertSuccess().output()).contains("0 of 10 voters");
      waitUntil(() -> readAdminPath(REPLICA, "/metrics").contains("mixvote_trustee_clock_offset"));
      checkAlertMetrics();
      assertThatThrownBy(
              () ->
                  AdminClient.sendRequest(
                      getAdminAddress(REPLICA),
                      endpoint ->
                          endpoint.post(
                              ReplicaAdmin.SNAPSHOT_PATH, new byte[0], 0, Duration.ofMinutes(1))))
          .hasMessageContaining("expected the empty directory");
      JsonNode backup =
          runOnNode("backup --json --output-directory " + directory.resolve("backup"), REPLICA)
              .assertSuccess()
              .parseJson();
      assertThat(backup.required("log_size").asLong()).isPositive();

      moveReplica(ports.allocateAddresses(1, 0));
      stopNode(MIXER);
      stopNode(REPLICA);
      checkLogs();
      checkSecrecy();
    }
  }

  private void initializeNodes() throws IOException {
    files.writeFiles(addresses);
    Path credential = directory.resolve("mixvote-passphrase");
    DurableFiles.createSecretFile(credential, output -> output.write(PASSPHRASE.getBytes(UTF_8)));
    files.initializeNode(REPLICA, files.getFile(REPLICA, "data"), "").assertSuccess();
    files.initializeNode(MIXER, files.getFile(MIXER, "data"), "").assertSuccess();
    runCommand(
            "key passphrase --key ? --new-passphrase-file ?",
            files.getFile(MIXER, "key"),
            credential)
        .assertSuccess();
    Files.delete(directory.resolve("manifest.json"));
    Files.delete(directory.resolve("roll.bin"));
  }

  private void checkAlertMetrics() throws IOException {
    List<String> expectedNames =
        Pattern.compile("\\b(mixvote|process|jvm)_\\w+")
            .matcher(Files.readString(Path.of("../deploy/prometheus/alerts.yml")))
            .results()
            .map(MatchResult::group)
            .distinct()
            .toList();
    String metrics = readAdminPath(REPLICA, "/metrics");
    // These need a peer and a certificate, which ReplicaReloadTest has.
    assertThat(expectedNames)
        .hasSizeGreaterThan(20)
        .filteredOn(name -> !metrics.contains("# TYPE " + name + " "))
        .containsExactly(
            "mixvote_peer_duplicate_key",
            "mixvote_peer_reachable",
            "mixvote_peer_slow",
            "mixvote_peer_invalid_entries_total",
            "mixvote_certificate_expiry_time_seconds");
  }

  private void moveReplica(AddressBook target) throws Exception {
    Files.writeString(files.getAddressesFile(), "{");
    waitUntil(() -> readMetric("mixvote_addresses_stale") == 1);
    stopNode(REPLICA);
    double stopTimeSeconds = System.currentTimeMillis() / 1000.0;
    addresses = new AddressBook(target.replicas(), addresses.mixers());
    addresses.write(files.getAddressesFile());
    startNode(REPLICA);
    waitUntil(() -> readMetric("mixvote_board_time_seconds") > stopTimeSeconds);
    assertThat(readMetric("mixvote_addresses_stale")).isZero();
    waitUntil(() -> readAdminPath(REPLICA, "/readyz").equals("ok\n"));
  }

  private void checkLogs() throws IOException {
    for (TrusteeId node : processes.keySet()) {
      assertThat(Files.readAllLines(files.getFile(node, "log")))
          .filteredOn(
              line -> !line.startsWith("WARNING: Using incubator") && !line.contains("Picked up "))
          .map(
              line ->
                  Json.decode(line.getBytes(UTF_8), JsonNode.class).required("message").asText())
          .contains("stopping after SIGTERM");
    }
  }

  /** Searches the logs, the data directories and the backup. */
  private void checkSecrecy() throws IOException {
    List<String> secrets = new ArrayList<>(List.of(PASSPHRASE));
    for (TrusteeId node : processes.keySet()) {
      KeyFile key = files.election().getKey(node);
      for (byte[] secret : List.of(key.getSeed().exposeBytes(), key.getDecryptionKey().toBytes())) {
        secrets.addAll(
            List.of(
                HexFormat.of().formatHex(secret),
                Base64.getEncoder().encodeToString(secret),
                new String(secret, StandardCharsets.ISO_8859_1)));
      }
    }
    Set<Path> searchedFiles = Directories.listFileSizes(directory).keySet();
    List<Path> revealingFiles = new ArrayList<>();
    for (Path file : searchedFiles) {
      if (secrets.stream()
          .anyMatch(Files.readString(file, StandardCharsets.ISO_8859_1)::contains)) {
        revealingFiles.add(file);
      }
    }
    assertThat(revealingFiles)
        .containsExactly(directory.resolve("mixvote-passphrase"), files.getFile(REPLICA, "key"));
  }

  private void startNode(TrusteeId node) throws IOException {
    List<String> command =
        new ArrayList<>(
            JavaCommand.buildCommand(
                List.of("-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"), Main.class));
    command.addAll(
        List.of(
            node.role().toString(),
            "run",
            "--log-format=json",
            "--data-directory=" + files.getFile(node, "data")));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(files.getFile(node, "log").toFile()));
    builder.environment().put("CREDENTIALS_DIRECTORY", directory.toString());
    processes.put(node, builder.start());
  }

  private void stopNode(TrusteeId node) throws InterruptedException {
    processes.get(node).destroy();
    assertThat(processes.get(node).waitFor()).isZero();
  }

  private CommandResult runOnNode(String command, TrusteeId node) {
    return runCommand(
        command
            + " --data-directory ?"
            + (command.equals("preflight") ? " --passphrase-file ?" : ""),
        files.getFile(node, "data"),
        directory.resolve("mixvote-passphrase"));
  }

  private double readMetric(String name) throws IOException {
    return readAdminPath(MIXER, "/metrics")
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .findFirst()
        .orElseThrow();
  }

  private Address getAdminAddress(TrusteeId node) {
    return addresses.findAdminAddress(node).orElseThrow();
  }

  /** Returns the response's body, or the failure's message. */
  private String readAdminPath(TrusteeId node, String path) throws IOException {
    assertThat(processes.get(node).isAlive())
        .as("%s", Files.readString(files.getFile(node, "log")))
        .isTrue();
    try {
      return new String(
          AdminClient.sendRequest(
                  getAdminAddress(node),
                  endpoint -> endpoint.get(path, 1 << 20, Duration.ofMinutes(1)))
              .getBody(),
          UTF_8);
    } catch (IOException exception) {
      return exception.getMessage();
    }
  }
}
