package org.mixvote.rehearsal.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.TrusteeId;

/** Derives JVM options and manifest timeouts for nodes that share one machine. */
public record ClusterSizing(
    int rollSize, int replicaCount, int mixerCount, int coreCount, long memoryByteCount) {
  private static final long MEBIBYTE = 1 << 20;
  private static final long MIXER_BASE_HEAP_BYTE_COUNT = 128 * MEBIBYTE;
  private static final long REPLICA_BASE_HEAP_BYTE_COUNT = 256 * MEBIBYTE;

  /** What a JVM uses besides its heap: code, classes, stacks and native buffers. */
  private static final long NATIVE_BYTE_COUNT = 150 * MEBIBYTE;

  /** A trustee's own lists, proofs and tables at their peak, and the state of one credential. */
  private static final long HEAP_BYTES_PER_VOTER = 2200;

  /** What a trustee keeps of each other trustee's commitment and shuffle. */
  private static final long HEAP_BYTES_PER_VOTER_AND_TRUSTEE = 70;

  /** Eight times the CPU time in which one trustee verifies one ballot of a shuffle. */
  private static final long VERIFICATION_BUDGET_MICROSECONDS = 80;

  /** The CPU time that a node may use during the first step to load and compile its code. */
  private static final long COLD_STEP_BUDGET_MS = 1000;

  /** Above this size a node runs long enough for the default compiler settings to pay off. */
  private static final int MAXIMUM_SHORT_RUN_ROLL_SIZE = 50_000;

  /**
   * In a short run every JVM would spend a third of its time compiling the same code. These options
   * make compilation cheaper, and reserve the optimizing compiler for arithmetic, ciphers and
   * hashes (journal/decisions/rehearsal-start-up.md). Calls stay profiled: without their counts, C2
   * can compile a vector kernel that boxes.
   */
  private static final List<String> SHORT_RUN_OPTIONS =
      List.of(
          "-XX:Tier4InvocationThreshold=100000",
          "-XX:Tier4MinInvocationThreshold=12000",
          "-XX:Tier4CompileThreshold=300000",
          "-XX:Tier4BackEdgeThreshold=800000",
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=CompileThresholdScaling,org.mixvote.math.*::*,0.05",
          "-XX:CompileCommand=CompileThresholdScaling,com.sun.crypto.provider.*::*,0.05",
          "-XX:CompileCommand=CompileThresholdScaling,sun.security.provider.*::*,0.05",
          "-XX:MaxInlineLevel=3",
          "-XX:FreqInlineSize=60",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-C1ProfileBranches",
          "-XX:-C1ProfileCheckcasts",
          "-XX:TypeProfileLevel=0");

  public static ClusterSizing forThisMachine(int rollSize, int replicaCount, int mixerCount) {
    return new ClusterSizing(
        rollSize,
        replicaCount,
        mixerCount,
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
  }

  /** Returns the memory that the nodes use if every heap reaches its limit. */
  public long estimatePeakByteCount() {
    return replicaCount * computeHeapByteCount(TrusteeId.ofReplica(0))
        + mixerCount * computeHeapByteCount(TrusteeId.ofMixer(0))
        + getNodeCount() * NATIVE_BYTE_COUNT;
  }

  public List<String> listJvmOptions(TrusteeId node) {
    List<String> options = new ArrayList<>();
    options.add("-Xmx" + computeHeapByteCount(node) / MEBIBYTE + "m");
    options.add(node.isMixer() ? "-Xms64m" : "-Xms192m");
    // Avoids the full collections that loading classes would otherwise trigger.
    options.add("-XX:MetaspaceSize=96m");
    options.add("-XX:+ExitOnOutOfMemoryError");
    options.add("-XX:-UsePerfData");
    // A concurrent collector shortens pauses only when it has idle cores to run on.
    options.add(coreCount >= 2 * getNodeCount() ? "-XX:+UseG1GC" : "-XX:+UseSerialGC");
    if (isShortRun()) {
      options.addAll(SHORT_RUN_OPTIONS);
    }
    return options;
  }

  /** Tells whether compiling all hot code would cost more CPU time than it saves. */
  public boolean isShortRun() {
    return coreCount < getNodeCount() && rollSize <= MAXIMUM_SHORT_RUN_ROLL_SIZE;
  }

  /** Returns timeouts under which no honest node expires merely for want of a core. */
  public Timeouts computeTimeouts() {
    long factor = Math.max(2, Math.ceilDiv(getNodeCount(), 4 * coreCount));
    long microsecondsPerBallot = computeMicrosecondsPerBallot();
    return new Timeouts(
            /* roundTimeoutMs= */ Timeouts.DEFAULT.roundTimeoutMs()
                * (coreCount >= getNodeCount() ? 1 : factor),
            /* censorshipTimeoutMs= */ 2000 * factor,
            /* clockSkewMs= */ 2500 * factor,
            Timeouts.DEFAULT.tickIntervalMs(),
            Timeouts.DEFAULT.maximumTickGapMs(),
            /* ceremonyTimeoutMs= */ 10_000 * factor,
            /* leaseBaseMs= */ 2500 * factor,
            /* leaseMicrosecondsPerBallot= */ microsecondsPerBallot,
            /* graceMs= */ Math.round(Timeouts.DEFAULT.graceMs() * computeTurnFactor()))
        .withMinimumTickGap();
  }

  /** Returns the default cascade times, lengthened if an honest step could exceed a first turn. */
  public CascadeSettings computeCascadeSettings() {
    // The factor already accounts for the roll size.
    return CascadeSettings.BASE.scaleTimes(computeTurnFactor());
  }

  /** Returns a time that outlasts every lease and grace period of a working election. */
  public Duration computeStallTimeout() {
    Timeouts timeouts = computeTimeouts();
    long leaseMs =
        timeouts.leaseBaseMs()
            + rollSize * timeouts.leaseMicrosecondsPerBallot() / 1000
            + 3 * timeouts.censorshipTimeoutMs()
            + 2 * timeouts.clockSkewMs();
    return Duration.ofMillis(8 * leaseMs);
  }

  private double computeTurnFactor() {
    long stepMs =
        COLD_STEP_BUDGET_MS * getNodeCount() / coreCount
            + rollSize * computeMicrosecondsPerBallot() / 1000;
    return Math.max(1, (double) stepMs / CascadeSettings.BASE.firstTurnMs());
  }

  private long computeMicrosecondsPerBallot() {
    return VERIFICATION_BUDGET_MICROSECONDS * Math.ceilDiv(getNodeCount(), coreCount);
  }

  private long computeHeapByteCount(TrusteeId node) {
    return (node.isMixer() ? MIXER_BASE_HEAP_BYTE_COUNT : REPLICA_BASE_HEAP_BYTE_COUNT)
        + rollSize * (HEAP_BYTES_PER_VOTER + getNodeCount() * HEAP_BYTES_PER_VOTER_AND_TRUSTEE);
  }

  private int getNodeCount() {
    return replicaCount + mixerCount;
  }
}
