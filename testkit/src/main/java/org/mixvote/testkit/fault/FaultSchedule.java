package org.mixvote.testkit.fault;

import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.input.Document;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.participant.Role;

/**
 * The content of a workload's {@code faults.json}.
 *
 * @param requiresVersion3 whether the schedule asks for that manifest version, or has a fault that
 *     exists only under its shuffle proof
 * @param hasDefaultTimeouts whether the manifest keeps its default times, however few cores the
 *     nodes share
 */
public record FaultSchedule(
    int replicaCount,
    int mixerCount,
    List<Fault> faults,
    boolean requiresVersion3,
    boolean hasDefaultTimeouts) {
  public static final String FILE_NAME = "faults.json";

  private static final int MAXIMUM_FAULT_COUNT = 10_000;
  private static final FaultSchedule DEFAULT = new FaultSchedule(7, 5, List.of(), false, false);

  /** Reads a workload's schedule. Without the file it has the default cluster and no fault. */
  public static FaultSchedule readSchedule(Path workloadDirectory) throws IOException {
    Path file = workloadDirectory.resolve(FILE_NAME);
    return Files.exists(file)
        ? Document.parseFile(file, new JsonMapper(), FaultSchedule::parseSchedule)
        : DEFAULT;
  }

  /** Returns an upper bound on the duration of any fault that ends. */
  public Duration computeLongestOutage() {
    return Duration.ofMillis(
        faults.stream()
            .flatMap(
                fault ->
                    Stream.of(
                        fault.durationMs(),
                        fault.delayAfterKillMs(),
                        fault.action() == FaultAction.RESTART ? fault.timeMs() : 0))
            .filter(Objects::nonNull)
            .reduce(0, Math::max));
  }

  private static FaultSchedule parseSchedule(Document root) {
    int replicaCount =
        root.findField("replica_count")
            .map(value -> value.toInteger(1, Manifest.MAXIMUM_REPLICA_COUNT))
            .orElse(DEFAULT.replicaCount);
    if (replicaCount % 3 != 1) {
      throw root.getField("replica_count").createError("3f + 1, such as 4 or 7");
    }
    int mixerCount =
        root.findField("mixer_count")
            .map(value -> value.toInteger(1, Manifest.MAXIMUM_MIXER_COUNT))
            .orElse(DEFAULT.mixerCount);
    List<Fault> faults = new ArrayList<>();
    for (Document fault :
        root.findField("faults")
            .map(list -> list.toList(0, MAXIMUM_FAULT_COUNT))
            .orElse(List.of())) {
      Role role =
          parseAction(fault).isClientAction()
              ? Role.REPLICA
              : parseConstant(fault.getField("role"), Role.REPLICA, Role.MIXER);
      faults.add(
          parseFault(fault, faults.size(), role, role == Role.MIXER ? mixerCount : replicaCount));
    }
    boolean requiresVersion3 =
        root.findField("manifest_version").filter(value -> value.toInteger(3, 4) == 3).isPresent()
            || faults.stream().anyMatch(fault -> fault.mode() == FaultMode.FALSE_SEED);
    return new FaultSchedule(
        replicaCount,
        mixerCount,
        List.copyOf(faults),
        requiresVersion3,
        root.findField("default_timeouts").filter(Document::toBoolean).isPresent());
  }

  private static Fault parseFault(Document fault, int faultIndex, Role role, int nodeCount) {
    FaultPhase phase = parseConstant(fault.getField("phase"), FaultPhase.values());
    FaultAction action = parseAction(fault);
    if (action.isClientAction() && phase != FaultPhase.VOTING) {
      throw fault.getField("phase").createError("voting for an action without a node");
    }
    if (action == FaultAction.RUN_TWICE && role != Role.MIXER) {
      throw fault.getField("role").createError("mixer for the action run_twice");
    }
    if (action == FaultAction.FLOOD && role != Role.REPLICA) {
      throw fault.getField("role").createError("replica for the action flood");
    }
    Integer pendingBallotCount = findInteger(fault, "pending_ballot_count");
    if (pendingBallotCount != null && role != Role.REPLICA) {
      throw fault.getField("role").createError("replica for the key pending_ballot_count");
    }
    return new Fault(
        faultIndex,
        phase,
        Objects.requireNonNullElse(findInteger(fault, "time_ms"), 0),
        role,
        action.isClientAction() ? 0 : fault.getField("index").toInteger(0, nodeCount - 1),
        action,
        parseMode(fault, action, phase),
        fault
            .findField("trigger")
            .map(value -> parseConstant(value, Trigger.values()))
            .orElse(null),
        fault.findField("disk").map(value -> parseConstant(value, DiskState.values())).orElse(null),
        fault
            .findField("group")
            .map(
                value ->
                    value.isText()
                        ? value.toText()
                        : String.valueOf(value.toInteger(0, Integer.MAX_VALUE)))
            .orElse(null),
        findInteger(fault, "duration_ms"),
        action == FaultAction.RESTART ? findInteger(fault, "delay_after_kill_ms") : null,
        fault.findField("timeout_fraction").map(value -> value.toDouble(0, 100)).orElse(null),
        pendingBallotCount,
        action == FaultAction.POSTPONE
            ? fault.getField("close_time_ms").toInteger(0, Integer.MAX_VALUE)
            : null,
        action == FaultAction.MARK_BALLOT
            ? fault.getField("voter").toInteger(0, Roll.MAXIMUM_SIZE - 1)
            : null,
        fault.findField("requires_rejoin").map(Document::toBoolean).orElse(false),
        fault.findField("prefer_leader").map(Document::toBoolean).orElse(false),
        fault.findField("drop_unsynced_writes").map(Document::toBoolean).orElse(false),
        fault.findField("sends_heartbeats").map(Document::toBoolean).orElse(false),
        fault.findField("skips_later_turns").map(Document::toBoolean).orElse(false));
  }

  private static FaultAction parseAction(Document fault) {
    return parseConstant(fault.getField("action"), FaultAction.values());
  }

  private static @Nullable FaultMode parseMode(
      Document fault, FaultAction action, FaultPhase phase) {
    if (action == FaultAction.WITHHOLD && fault.findField("mode").isEmpty()) {
      return phase == FaultPhase.DECRYPTION ? FaultMode.DECRYPTION_SHARE : FaultMode.SHUFFLE_OUTPUT;
    }
    FaultMode[] modes =
        Stream.of(FaultMode.values())
            .filter(mode -> mode.getAction() == action)
            .toArray(FaultMode[]::new);
    return modes.length == 0 ? null : parseConstant(fault.getField("mode"), modes);
  }

  private static @Nullable Integer findInteger(Document fault, String key) {
    return fault.findField(key).map(value -> value.toInteger(0, Integer.MAX_VALUE)).orElse(null);
  }

  @SafeVarargs
  private static <E extends Enum<E>> E parseConstant(Document value, E... constants) {
    List<String> names = new ArrayList<>();
    for (E constant : constants) {
      if (constant.name().equalsIgnoreCase(value.toText().strip())) {
        return constant;
      }
      names.add(constant.name().toLowerCase(Locale.ROOT));
    }
    throw value.createError("one of " + names);
  }
}
