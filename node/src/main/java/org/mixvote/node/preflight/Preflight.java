package org.mixvote.node.preflight;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.node.benchmark.SpeedSample;
import org.mixvote.node.directory.NodeSettings;
import org.mixvote.node.preflight.Finding.Verdict;
import org.mixvote.replica.PublicCertificate;

/** The findings of all checks of one node. It has passed if none is a failure. */
public record Preflight(boolean passed, List<Finding> findings) {
  private static final int MAXIMUM_SAMPLE_SIZE = 100_000;

  public static Preflight runChecks(
      NodeSettings settings, KeyFile key, Clock clock, Consumer<String> progress)
      throws IOException {
    Manifest manifest = settings.readManifest();
    AddressBook addresses = settings.readAddresses(manifest);
    Role role = key.getRole();
    Optional<PublicCertificate> certificateFiles = settings.findCertificate();
    List<Finding> findings = new ArrayList<>();
    findings.add(
        ListenerChecks.checkListeners(
            addresses, manifest.requireTrustee(key), certificateFiles.isPresent()));
    if (certificateFiles.isPresent()) {
      X509Certificate certificate = certificateFiles.get().readCertificate();
      findings.add(
          ListenerChecks.checkCertificate(
              certificate.getNotBefore().toInstant(),
              certificate.getNotAfter().toInstant(),
              clock.instant(),
              manifest.getClosingTime().toInstant()));
    }

    progress.accept("Measuring this machine");
    findings.addAll(checkResources(manifest, role, settings.dataDirectory()));

    progress.accept("Contacting the other nodes");
    PeerProbes.Result peers = PeerProbes.probePeers(manifest, addresses, key);
    findings.add(
        peers.clockOffsetsMs().isEmpty()
            ? ClockCheck.checkSynchronization()
            : ClockCheck.checkOffsets(peers.clockOffsetsMs(), manifest.getTimeouts()));
    findings.addAll(peers.findings());
    return new Preflight(
        findings.stream().noneMatch(finding -> finding.verdict() == Verdict.FAIL),
        List.copyOf(findings));
  }

  public String toText() {
    return findings.stream().map(Finding::toText).collect(Collectors.joining())
        + (passed ? "\nThis node can run." : "\nFix each FAIL before running this node.");
  }

  private static List<Finding> checkResources(Manifest manifest, Role role, Path dataDirectory)
      throws IOException {
    int rollSize = manifest.getRollSize();
    ResourceChecks checks = new ResourceChecks(role, rollSize, manifest.getTrustees().size());
    List<Finding> findings =
        new ArrayList<>(checks.checkMachine(Machine.measureResources(dataDirectory)));
    int sampleSize = Math.min(rollSize, MAXIMUM_SAMPLE_SIZE);
    long leaseMs = manifest.computeLeaseDurationMs(rollSize);
    findings.add(
        checks.checkSpeed(
            SpeedSample.measureCascadeStep(sampleSize), sampleSize, Duration.ofMillis(leaseMs)));
    return findings;
  }
}
