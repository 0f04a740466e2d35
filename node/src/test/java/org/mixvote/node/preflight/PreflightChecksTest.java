package org.mixvote.node.preflight;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.MixerAddresses;
import org.mixvote.election.participant.ReplicaAddresses;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.node.ListenerAddresses;
import org.mixvote.node.preflight.Finding.Verdict;

class PreflightChecksTest {
  private static final ResourceChecks REPLICA =
      new ResourceChecks(Role.REPLICA, 4_000_000, 47, ShuffleScheme.TERELIUS_WIKSTROM);

  @ParameterizedTest
  @CsvSource({
    "200, 1, 12, 32, 131072, 512, ''",
    "80, 1, 12, 32, 131072, 512, WARN disk",
    "55, 1, 12, 32, 131072, 512, FAIL disk",
    "200, 25, 12, 32, 131072, 512, WARN fsync",
    "200, 1, 12, 16, 131072, 512, WARN memory",
    "200, 1, 8, 32, 131072, 512, FAIL memory",
    "200, 1, 12, 8, 131072, 512, FAIL memory",
    "200, 1, 12, 32, 512, 512, FAIL open_files",
    "200, 1, 12, 32, 20000, 512, WARN open_files",
    "200, 1, 12, 32, 131072, 256, WARN vectors"
  })
  void eachShortageHasItsFindingAndARemedy(
      long diskGib,
      double syncMillis,
      long heapGib,
      long memoryGib,
      long openFileLimit,
      int vectorBitCount,
      String expectedProblem) {
    List<Finding> problems =
        REPLICA
            .checkMachine(
                new Machine(
                    diskGib << 30,
                    syncMillis,
                    heapGib << 30,
                    memoryGib << 30,
                    openFileLimit,
                    vectorBitCount))
            .stream()
            .filter(finding -> finding.verdict() != Verdict.PASS)
            .toList();
    assertThat(
            problems.stream()
                .map(finding -> finding.verdict() + " " + finding.check())
                .collect(Collectors.joining()))
        .isEqualTo(expectedProblem);
    assertThat(problems).allMatch(finding -> finding.toText().contains("Remedy: "));
  }

  @ParameterizedTest
  @CsvSource({
    "MIXER, 4000000, 7900",
    "REPLICA, 4000000, 7900",
    "MIXER, 50000000, 64000",
    "REPLICA, 50000000, 64000"
  })
  void defaultHeapLimitSufficesOnTheStatedMachineAndNotOnHalfOfIt(
      Role role, int rollSize, long memoryMebibytes) {
    ResourceChecks checks = new ResourceChecks(role, rollSize, 47, new ShuffleScheme.BayerGroth(1));

    assertThat(checks.checkMachine(createMachine(memoryMebibytes << 20)))
        .allMatch(finding -> finding.verdict() == Verdict.PASS);
    assertThat(checks.checkMachine(createMachine(memoryMebibytes << 19)))
        .filteredOn(finding -> finding.verdict() == Verdict.FAIL)
        .extracting(Finding::check)
        .containsExactly("memory");
  }

  @ParameterizedTest
  @CsvSource({"MIXER, 69.1 GiB", "REPLICA, 409.3 GiB"})
  void diskEstimateDoesNotOverflowForTheLargestRoll(Role role, String expectedSize) {
    ResourceChecks checks = new ResourceChecks(role, 1 << 26, 47, new ShuffleScheme.BayerGroth(1));

    assertThat(checks.checkMachine(createMachine(1)).getFirst().toText())
        .contains(expectedSize + " needed");
  }

  /** A node's default heap limit is 70% of the memory. */
  private static Machine createMachine(long memoryByteCount) {
    return new Machine(1L << 40, 1, memoryByteCount * 7 / 10, memoryByteCount, 131_072, 512);
  }

  @Test
  void mixersAndSmallElectionsNeedLess() {
    Machine machine = new Machine(25L << 30, 1, 12L << 30, 32L << 30, 131_072, 512);
    for (ResourceChecks checks :
        List.of(
            new ResourceChecks(Role.MIXER, 4_000_000, 47, ShuffleScheme.TERELIUS_WIKSTROM),
            new ResourceChecks(Role.REPLICA, 100_000, 47, ShuffleScheme.TERELIUS_WIKSTROM))) {
      assertThat(checks.checkMachine(machine)).map(Finding::verdict).containsOnly(Verdict.PASS);
    }
  }

  @ParameterizedTest
  @CsvSource({"REPLICA, 40, PASS", "REPLICA, 24, FAIL", "MIXER, 10, PASS", "MIXER, 5, FAIL"})
  void proofWithoutCommitmentsNeedsLessDisk(Role role, long diskGib, Verdict expected) {
    Machine machine = new Machine(diskGib << 30, 1, 12L << 30, 32L << 30, 131_072, 512);

    assertThat(
            new ResourceChecks(role, 4_000_000, 47, new ShuffleScheme.BayerGroth(1))
                .checkMachine(machine)
                .getFirst()
                .verdict())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"200, PASS", "700, WARN", "1400, FAIL"})
  void speedIsScaledToTheRollAndComparedWithTheLease(long sampleMs, Verdict expected) {
    assertThat(
            REPLICA
                .checkSpeed(Duration.ofMillis(sampleMs), 100_000, Duration.ofSeconds(54))
                .verdict())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1000, PASS", "-2000, WARN", "2000, WARN", "-5500, FAIL", "5500, FAIL"})
  void clockIsJudgedAgainstTheAllowedSkew(long offsetMs, Verdict expected) {
    assertThat(ClockCheck.checkOffset(offsetMs, Timeouts.DEFAULT).verdict()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"false, 30, PASS", "false, 11, WARN", "true, 30, FAIL"})
  void certificateMustHaveNoDefectAndOutlastTheClose(
      boolean hasDefect, int lastDay, Verdict expected) {
    IntFunction<Instant> day = count -> Instant.EPOCH.plus(Duration.ofDays(count));
    assertThat(
            ListenerChecks.checkCertificate(
                    hasDefect ? List.of("defect") : List.of(), day.apply(lastDay), day.apply(10))
                .verdict())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "own.example.org, , 203.0.113.9, FAIL, 127.0.1.1:7001",
    "own.example.org, 0.0.0.0, 203.0.113.9, PASS, 0.0.0.0:7001",
    "own.example.org, , 127.0.0.1, PASS, 127.0.1.1:7001",
    "127.0.0.1, , 203.0.113.9, WARN, 127.0.0.1:7001"
  })
  void ownHostNameMustNotResolveToLoopbackWhilePeersAreRemote(
      String ownHost, String bindHost, String peerHost, Verdict expected, String expectedListener)
      throws IOException {
    AddressBook addresses =
        new AddressBook(
            List.of(),
            List.of(
                new MixerAddresses(
                    new Address(ownHost, 7001), new Address("127.0.0.1", 7003), bindHost),
                new MixerAddresses(new Address(peerHost, 7001), null)));
    ListenerAddresses own =
        new ListenerAddresses(
            addresses,
            TrusteeId.ofMixer(0),
            host ->
                Optional.of(InetAddress.ofLiteral(host.replace("own.example.org", "127.0.1.1"))));
    Finding finding = ListenerChecks.checkListeners(own, false);
    assertThat(finding.verdict()).isEqualTo(expected);
    assertThat(finding.detail()).contains(expectedListener);
  }

  @ParameterizedTest
  @CsvSource({
    "0.0.0.0:443, true, PASS",
    "0.0.0.0:443, false, FAIL",
    "127.0.0.1:80, false, PASS",
    "127.0.0.1:1, false, FAIL",
    "203.0.113.9:443, true, FAIL"
  })
  void listenersMustBeLocalDistinctAndEncryptedBeyondLoopback(
      String publicListener, boolean hasCertificate, Verdict expected) throws IOException {
    IntFunction<Address> loopback = port -> new Address("127.0.0.1", port);
    ReplicaAddresses replica =
        new ReplicaAddresses(
            URI.create("https://example.org"),
            Address.parse(publicListener),
            loopback.apply(1),
            loopback.apply(2),
            loopback.apply(3));
    assertThat(
            ListenerChecks.checkListeners(
                    new ListenerAddresses(
                        new AddressBook(List.of(replica), List.of()), TrusteeId.ofReplica(0)),
                    hasCertificate)
                .verdict())
        .isEqualTo(expected);
  }
}
