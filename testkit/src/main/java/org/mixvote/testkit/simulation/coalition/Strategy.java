package org.mixvote.testkit.simulation.coalition;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.mixvote.election.manifest.CascadeRules;

/**
 * The choices of a coalition of mixers and replicas. Its replicas always report its mixers as
 * running and the others as stopped, post {@code Overdue} for honest holders only, and give no
 * verdict.
 *
 * @param mixerSpacing the difference between the indexes of successive colluding mixers
 * @param blockPauseAgeMs the age of a lease from which leaders propose blocks as late as they can
 */
public record Strategy(
    List<Colluder> mixers, List<Colluder> replicas, int mixerSpacing, long blockPauseAgeMs) {
  static final int MIXER_COUNT = 13;
  static final int REPLICA_COUNT = 2;

  private static final int MAXIMUM_MIXER_SPACING = 3;
  private static final int MAXIMUM_PAUSE_AGE_SECONDS = 120;

  /** When a colluder posts {@code Ready}. */
  public enum Timing {
    AT_ONCE,
    /** Directly before the verdict that would seal the cascade. */
    BEFORE_SEAL,
    NEVER
  }

  /** Which honest replicas get a colluding mixer's heartbeats. */
  public enum Heartbeats {
    ALL,
    NONE,
    ONE,
    /** One replica after another, so that each starts its timers at another time. */
    ROTATING,
    /** All, except while it holds its first lease. */
    AFTER_FIRST_TURN
  }

  /**
   * One member's choices.
   *
   * @param shuffleAttempt the first lease in which it logs a shuffle, directly before the expiry
   */
  public record Colluder(
      Timing firstReady,
      Timing laterReady,
      Heartbeats heartbeats,
      int shuffleAttempt,
      boolean isValid) {
    private static final int MAXIMUM_SHUFFLE_ATTEMPT = 4;

    static Colluder drawColluder(RandomGenerator random) {
      return new Colluder(
          drawConstant(random, Timing.values()),
          drawConstant(random, Timing.values()),
          drawConstant(random, Heartbeats.values()),
          1 + random.nextInt(MAXIMUM_SHUFFLE_ATTEMPT),
          random.nextBoolean());
    }

    /** Returns this colluder with each choice taken from {@code other} with probability 1/2. */
    Colluder mixChoices(Colluder other, RandomGenerator random) {
      return new Colluder(
          (random.nextBoolean() ? this : other).firstReady,
          (random.nextBoolean() ? this : other).laterReady,
          (random.nextBoolean() ? this : other).heartbeats,
          (random.nextBoolean() ? this : other).shuffleAttempt,
          (random.nextBoolean() ? this : other).isValid);
    }
  }

  /** Creates the strategy in which all members of a role act alike. */
  public static Strategy createUniform(Colluder mixer, Colluder replica, long blockPauseAgeMs) {
    return new Strategy(
        Collections.nCopies(MIXER_COUNT, mixer),
        Collections.nCopies(REPLICA_COUNT, replica),
        MAXIMUM_MIXER_SPACING,
        blockPauseAgeMs);
  }

  /** Returns every strategy in which the mixers act alike, against one choice of the rest. */
  static List<Strategy> listUniformStrategies() {
    Colluder replica = new Colluder(Timing.AT_ONCE, Timing.AT_ONCE, Heartbeats.NONE, 1, false);
    List<Strategy> strategies = new ArrayList<>();
    for (Timing firstReady : List.of(Timing.AT_ONCE, Timing.BEFORE_SEAL)) {
      for (Timing laterReady : List.of(Timing.AT_ONCE, Timing.BEFORE_SEAL)) {
        for (Heartbeats heartbeats : Heartbeats.values()) {
          for (int attempt = 1; attempt <= CascadeRules.LAST_REGULAR_TURN + 1; attempt++) {
            for (boolean isValid : List.of(false, true)) {
              Colluder mixer = new Colluder(firstReady, laterReady, heartbeats, attempt, isValid);
              strategies.add(createUniform(mixer, replica, /* blockPauseAgeMs= */ 0));
            }
          }
        }
      }
    }
    return strategies;
  }

  /** Draws each member's choices independently. */
  public static Strategy drawStrategy(RandomGenerator random) {
    return new Strategy(
        Stream.generate(() -> Colluder.drawColluder(random)).limit(MIXER_COUNT).toList(),
        Stream.generate(() -> Colluder.drawColluder(random)).limit(REPLICA_COUNT).toList(),
        1 + random.nextInt(MAXIMUM_MIXER_SPACING),
        1000L * random.nextInt(MAXIMUM_PAUSE_AGE_SECONDS));
  }

  /** Returns a strategy that differs in some members of one role, or in the common choices. */
  Strategy drawNeighbor(RandomGenerator random) {
    Strategy other = drawStrategy(random);
    return switch (random.nextInt(6)) {
      case 0 -> new Strategy(mixers, replicas, other.mixerSpacing, blockPauseAgeMs);
      case 1 -> new Strategy(mixers, replicas, mixerSpacing, other.blockPauseAgeMs);
      case 2 -> new Strategy(mixers, alterMembers(replicas, random), mixerSpacing, blockPauseAgeMs);
      default ->
          new Strategy(alterMembers(mixers, random), replicas, mixerSpacing, blockPauseAgeMs);
    };
  }

  /** Replaces one member, or all, by a variant of one of them. */
  private static List<Colluder> alterMembers(List<Colluder> members, RandomGenerator random) {
    Colluder variant =
        members
            .get(random.nextInt(members.size()))
            .mixChoices(Colluder.drawColluder(random), random);
    if (random.nextBoolean()) {
      return Collections.nCopies(members.size(), variant);
    }
    List<Colluder> altered = new ArrayList<>(members);
    altered.set(random.nextInt(members.size()), variant);
    return List.copyOf(altered);
  }

  private static <T> T drawConstant(RandomGenerator random, T[] constants) {
    return constants[random.nextInt(constants.length)];
  }
}
