package org.mixvote.node.preflight;

import io.vertx.core.Vertx;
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
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.node.ListenerAddresses;
import org.mixvote.node.benchmark.SpeedSample;
import org.mixvote.node.directory.NodeSettings;
import org.mixvote.node.preflight.Finding.Verdict;
import org.mixvote.replica.CertificateValidator;
import org.mixvote.replica.PublicCertificate;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.CertificateAuthorities;
import org.mixvote.trustee.mixer.LinkProbe;

/** The findings of all checks of one node. It has passed if none is a failure. */
public record Preflight(boolean passed, List<Finding> findings) {
  private static final int MAXIMUM_SAMPLE_SIZE = 100_000;

  public static Preflight runChecks(
      NodeSettings settings, KeyFile key, Clock clock, Consumer<String> progress)
      throws IOException {
    Manifest manifest = settings.readManifest();
    Role role = key.getRole();
    Optional<PublicCertificate> certificateFiles = settings.findCertificate();
    TrusteeId self = manifest.requireTrustee(key);
    List<Finding> findings = new ArrayList<>(StartUpChecks.checkStartUp(settings, manifest, self));
    AddressBook addresses;
    List<X509Certificate> chain;
    try {
      addresses = settings.readAddresses(manifest);
      chain = certificateFiles.isPresent() ? certificateFiles.get().readChain() : List.of();
    } catch (IOException | MalformedDataException | VerificationException failure) {
      findings.add(
          new Finding(
              "listeners",
              Verdict.FAIL,
              Finding.describeFailure(failure),
              "correct that file and repeat preflight, whose other checks need it"));
      return new Preflight(false, List.copyOf(findings));
    }
    findings.add(
        ListenerChecks.checkListeners(
            new ListenerAddresses(addresses, self), certificateFiles.isPresent()));
    if (certificateFiles.isPresent()) {
      CertificateValidator validator =
          new CertificateValidator(
              () -> addresses.getPublicUrls().get(self.index()),
              CertificateAuthorities::listTrustedIssuers,
              clock);
      findings.add(
          ListenerChecks.checkCertificate(
              validator.findDefects(chain).values(),
              validator.computeExpiry(chain),
              manifest.getClosingTime().toInstant()));
    }

    progress.accept("Measuring this machine");
    ResourceChecks resources =
        new ResourceChecks(
            role,
            manifest.getRollSize(),
            manifest.getTrustees().size(),
            manifest.getShuffleScheme());
    findings.addAll(checkResources(resources, settings.dataDirectory()));
    findings.addAll(checkSpeed(resources, manifest, addresses, key));

    progress.accept("Contacting the other nodes");
    PeerProbes.Result peers = PeerProbes.probePeers(manifest, addresses, key, clock);
    if (!peers.isRunning()) {
      findings.add(ListenerChecks.checkPorts(addresses.getListeners(self)));
    }
    findings.add(
        peers.clockOffsetMs().isEmpty()
            ? ClockCheck.checkSynchronization()
            : ClockCheck.checkOffset(peers.clockOffsetMs().get(), manifest.getTimeouts()));
    findings.addAll(peers.findings());
    return new Preflight(
        findings.stream().noneMatch(finding -> finding.verdict() == Verdict.FAIL),
        List.copyOf(findings));
  }

  public String toText() {
    return findings.stream().map(Finding::toText).collect(Collectors.joining())
        + "\n"
        + describeVerdict();
  }

  private String describeVerdict() {
    if (!passed) {
      return "Fix each FAIL before running this node.";
    }
    return findings.stream().allMatch(finding -> finding.verdict() == Verdict.PASS)
        ? "This node can run."
        : "This node can start, but read each WARN. 'mixvote status --require-ready' tells whether enough nodes run.";
  }

  private static List<Finding> checkResources(ResourceChecks checks, Path dataDirectory) {
    try {
      return checks.checkMachine(Machine.measureResources(dataDirectory));
    } catch (IOException failure) {
      return List.of(
          new Finding(
              "disk",
              Verdict.FAIL,
              "cannot measure %s: %s".formatted(dataDirectory, Finding.describeFailure(failure)),
              "make the data directory readable and writable, with free space"));
    }
  }

  /** A mixer's step must fit its allowance, if it has one, and any other step the first lease. */
  private static List<Finding> checkSpeed(
      ResourceChecks resources, Manifest manifest, AddressBook addresses, KeyFile key) {
    int rollSize = manifest.getRollSize();
    int sampleSize = Math.min(rollSize, MAXIMUM_SAMPLE_SIZE);
    Duration sampleTime = SpeedSample.measureCascadeStep(manifest.getShuffleScheme(), sampleSize);
    Duration lease = Duration.ofMillis(manifest.computeLeaseDurationMs(rollSize));
    return AllowanceChecks.find(manifest)
        .filter(_ -> key.getRole() == Role.MIXER)
        .map(
            checks ->
                checks.checkStep(
                    sampleTime.multipliedBy(rollSize).dividedBy(sampleSize),
                    checks.needsLinkProbe()
                        ? probeLink(manifest, addresses, key)
                        : Optional.empty()))
        .orElseGet(() -> List.of(resources.checkSpeed(sampleTime, sampleSize, lease)));
  }

  private static Optional<LinkProbe.Rates> probeLink(
      Manifest manifest, AddressBook addresses, KeyFile key) {
    Vertx vertx = VertxFactory.createVertx(2);
    try {
      // The first probe runs on code that is not compiled yet, and understates the rates.
      return LinkProbe.measureRates(vertx, manifest, addresses, key)
          .map(first -> LinkProbe.measureRates(vertx, manifest, addresses, key).orElse(first));
    } finally {
      vertx.close();
    }
  }
}
