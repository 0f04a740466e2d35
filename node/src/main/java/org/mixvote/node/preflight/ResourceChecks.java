package org.mixvote.node.preflight;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.participant.Role;
import org.mixvote.math.Scalar;
import org.mixvote.node.HeapEstimate;
import org.mixvote.node.preflight.Finding.Verdict;
import org.mixvote.transport.admission.ConnectionLimits;
import org.mixvote.transport.admission.DescriptorBudget;

/** Compares a machine with what an election needs at full turnout. */
record ResourceChecks(Role role, int rollSize, int trusteeCount, ShuffleScheme scheme) {
  private static final long GIBIBYTE = 1L << 30;

  /** The roll, a ballot and a revote, with their indexes and summaries. */
  private static final long LOG_BYTES_PER_VOTER = 1000;

  /** The roll, and the summaries of a ballot and a revote. */
  private static final long CACHED_LOG_BYTES_PER_VOTER = 250;

  private static final long CACHED_POINT_BYTE_COUNT = 64;

  /** The relayed steps that a mixer keeps on disk while it is on time, besides its open run. */
  private static final int RELAYED_STEP_COUNT = 2;

  private static final int MERGED_STEP_COUNT = 8;

  private static final double MAXIMUM_SYNC_MILLIS = 10;
  private static final int FULL_VECTOR_BIT_COUNT = 512;

  List<Finding> checkMachine(Machine machine) {
    List<Finding> findings =
        new ArrayList<>(
            List.of(
                checkDiskSpace(machine),
                checkMemory(machine),
                checkOpenFiles(machine),
                checkVectors(machine)));
    if (role == Role.REPLICA) {
      findings.add(1, checkSyncLatency(machine));
    }
    return findings;
  }

  /** Judges the time of one step over {@code sampleSize} ballots against the first lease. */
  Finding checkSpeed(Duration sampleTime, int sampleSize, Duration lease) {
    Duration step = sampleTime.multipliedBy(rollSize).dividedBy(sampleSize);
    return new Finding(
        "speed",
        Verdict.of(step.compareTo(lease) > 0, step.compareTo(lease.dividedBy(2)) > 0),
        String.format(
            Locale.ROOT,
            "shuffling and verifying %s ballots takes %.1f s, scaled from %s; a lease lasts %.1f s",
            rollSize,
            step.toMillis() / 1e3,
            sampleSize,
            lease.toMillis() / 1e3),
        "aim for half a lease: stop other programs, add cores, or ask the officials for a longer first_turn_ms");
  }

  private long estimateDiskByteCount() {
    long stepByteCount =
        computeByteCount(RecordLayout.CIPHERTEXT_LIST)
            + (long) Scalar.BYTE_COUNT * scheme.getReplyRecordCount(rollSize);
    long byteCount = GIBIBYTE;
    if (scheme.hasCommitments()) {
      byteCount += CACHED_POINT_BYTE_COUNT * rollSize * (trusteeCount + 1);
    }
    if (role == Role.MIXER) {
      return byteCount
          + CACHED_LOG_BYTES_PER_VOTER * rollSize
          + Math.min(
                  trusteeCount,
                  scheme.hasCommitments()
                      ? RELAYED_STEP_COUNT
                      : RELAYED_STEP_COUNT + MERGED_STEP_COUNT)
              * stepByteCount;
    }
    long trusteeByteCount = stepByteCount + computeByteCount(RecordLayout.DECRYPTION_SHARE);
    if (scheme.hasCommitments()) {
      trusteeByteCount +=
          computeByteCount(RecordLayout.PERMUTATION_COMMITMENT)
              + computeByteCount(RecordLayout.COMMITMENT_PROOF)
              + computeByteCount(RecordLayout.KEEP_LIST);
    }
    return byteCount
        + trusteeCount * trusteeByteCount
        + computeByteCount(RecordLayout.PLAINTEXTS)
        + LOG_BYTES_PER_VOTER * rollSize;
  }

  private long computeByteCount(RecordLayout layout) {
    return (long) layout.getRecordSize() * layout.getRecordCount(rollSize);
  }

  private Finding checkDiskSpace(Machine machine) {
    long requiredByteCount = estimateDiskByteCount();
    long recommendedByteCount = requiredByteCount * 3 / 2;
    return new Finding(
        "disk",
        Verdict.of(
            machine.diskByteCount() < requiredByteCount,
            machine.diskByteCount() < recommendedByteCount),
        "%s available, %s needed"
            .formatted(formatSize(machine.diskByteCount()), formatSize(requiredByteCount)),
        "give the data directory %s, which leaves room for repeated steps"
            .formatted(formatSize(recommendedByteCount)));
  }

  private static Finding checkSyncLatency(Machine machine) {
    return new Finding(
        "fsync",
        Verdict.of(false, machine.syncMillis() > MAXIMUM_SYNC_MILLIS),
        String.format(Locale.ROOT, "a durable write takes %.1f ms", machine.syncMillis()),
        "put the data directory on an SSD: each receipt waits for several such writes");
  }

  private Finding checkMemory(Machine machine) {
    long heapByteCount = HeapEstimate.computeByteCount(role, scheme, rollSize);
    long memoryByteCount = heapByteCount + Math.max(GIBIBYTE, heapByteCount / 2);
    return new Finding(
        "memory",
        Verdict.of(
            Math.min(machine.heapByteCount(), machine.memoryByteCount()) < heapByteCount,
            machine.memoryByteCount() < memoryByteCount),
        "the heap may use %s of %s, %s needed"
            .formatted(
                formatSize(machine.heapByteCount()),
                formatSize(machine.memoryByteCount()),
                formatSize(heapByteCount)),
        "provide %s of memory, and raise a smaller heap limit with MIXVOTE_JAVA_OPTIONS=-Xmx%sg"
            .formatted(formatSize(memoryByteCount), Math.ceilDiv(heapByteCount, GIBIBYTE)));
  }

  private Finding checkOpenFiles(Machine machine) {
    DescriptorBudget budget = new DescriptorBudget(machine.openFileLimit(), trusteeCount);
    boolean isReplica = role == Role.REPLICA;
    Function<DescriptorBudget, ConnectionLimits> limits =
        isReplica ? DescriptorBudget::getPublicLimits : DescriptorBudget::getNodeLimits;
    int connectionCount = limits.apply(budget).maximumCount();
    int fullCount =
        limits
            .apply(
                new DescriptorBudget(DescriptorBudget.RECOMMENDED_DESCRIPTOR_LIMIT, trusteeCount))
            .maximumCount();
    return new Finding(
        "open_files",
        Verdict.of(!budget.isSufficient(isReplica), connectionCount < fullCount),
        "the limit of %s allows %s of %s connections"
            .formatted(
                machine.openFileLimit(),
                budget.isSufficient(isReplica) ? connectionCount : 0,
                fullCount),
        "raise 'ulimit -n'; the supplied systemd units set LimitNOFILE");
  }

  private static Finding checkVectors(Machine machine) {
    int bitCount = machine.vectorBitCount();
    return new Finding(
        "vectors",
        Verdict.of(false, bitCount < FULL_VECTOR_BIT_COUNT),
        bitCount == 0
            ? "the arithmetic uses no vector instructions"
            : "the arithmetic uses %s-bit vectors".formatted(bitCount),
        "none if the speed check passes; otherwise use a processor with AVX-512, and expose it to the virtual machine");
  }

  private static String formatSize(long byteCount) {
    return String.format(Locale.ROOT, "%.1f GiB", (double) byteCount / GIBIBYTE);
  }
}
