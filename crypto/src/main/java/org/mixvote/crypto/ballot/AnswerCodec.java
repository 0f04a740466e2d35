package org.mixvote.crypto.ballot;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.mixvote.math.Point;

/**
 * Embeds all answers of a ballot in one curve point. An answer is {@link #BLANK} or a choice index
 * plus 1.
 *
 * <p>The compressed point is {@code 0x02}, the version, 30 answer bytes padded with zeros, and a
 * counter: the first that makes the x coordinate valid. Any other would mark the ballot among the
 * published plaintexts.
 */
public final class AnswerCodec {
  public static final int BLANK = 0;
  public static final int MAXIMUM_QUESTION_COUNT = 30;
  public static final int MAXIMUM_CHOICE_COUNT = 255;

  private static final byte EVEN_Y_PREFIX = 2;
  private static final byte VERSION = 1;
  private static final int ANSWERS_OFFSET = 2;
  private static final int COUNTER_OFFSET = ANSWERS_OFFSET + MAXIMUM_QUESTION_COUNT;

  private static final int MAXIMUM_CACHE_SIZE = 1 << 16;

  private final List<Integer> choiceCounts;
  private final boolean isFirstCounterRequired;

  /** Encodings known to have the first counter. It saves a square root for most ballots. */
  private final Set<ByteBuffer> canonicalEncodings = ConcurrentHashMap.newKeySet();

  public AnswerCodec(List<Integer> choiceCounts) {
    this(choiceCounts, /* isFirstCounterRequired= */ true);
  }

  public AnswerCodec(List<Integer> choiceCounts, boolean isFirstCounterRequired) {
    this.choiceCounts = List.copyOf(choiceCounts);
    this.isFirstCounterRequired = isFirstCounterRequired;
    if (choiceCounts.isEmpty()
        || choiceCounts.size() > MAXIMUM_QUESTION_COUNT
        || choiceCounts.stream().anyMatch(count -> count < 1 || count > MAXIMUM_CHOICE_COUNT)) {
      throw new IllegalArgumentException(
          "choiceCounts " + choiceCounts + " must have 1 to 30 values, each from 1 to 255");
    }
  }

  public List<Integer> choiceCounts() {
    return choiceCounts;
  }

  public Point encode(List<Integer> answers) {
    if (answers.size() != choiceCounts.size()) {
      throw new IllegalArgumentException(
          answers.size() + " answers given for " + choiceCounts.size() + " questions");
    }
    byte[] encoding = new byte[Point.BYTE_COUNT];
    encoding[0] = EVEN_Y_PREFIX;
    encoding[1] = VERSION;
    for (int question = 0; question < answers.size(); question++) {
      int answer = answers.get(question);
      if (answer < BLANK || answer > choiceCounts.get(question)) {
        throw new IllegalArgumentException("answer to question " + question + " is out of range");
      }
      encoding[ANSWERS_OFFSET + question] = (byte) answer;
    }
    for (int counter = 0; counter <= 0xff; counter++) {
      encoding[COUNTER_OFFSET] = (byte) counter;
      Optional<Point> point = Point.tryDecode(encoding);
      if (point.isPresent()) {
        return point.get();
      }
    }
    // Each counter succeeds with probability 1/2.
    throw new IllegalStateException("no counter embeds the answers in a curve point");
  }

  /**
   * Reads the compressed point at {@code offset} into {@code answers}.
   *
   * @return false if the point embeds no valid answers; {@code answers} is then undefined
   */
  public boolean decode(byte[] compressedPoints, int offset, int[] answers) {
    if (compressedPoints[offset] != EVEN_Y_PREFIX || compressedPoints[offset + 1] != VERSION) {
      return false;
    }
    for (int question = 0; question < choiceCounts.size(); question++) {
      answers[question] = compressedPoints[offset + ANSWERS_OFFSET + question] & 0xff;
      if (answers[question] > choiceCounts.get(question)) {
        return false;
      }
    }
    for (int index = ANSWERS_OFFSET + choiceCounts.size(); index < COUNTER_OFFSET; index++) {
      if (compressedPoints[offset + index] != 0) {
        return false;
      }
    }
    return !isFirstCounterRequired || hasFirstCounter(compressedPoints, offset);
  }

  private boolean hasFirstCounter(byte[] compressedPoints, int offset) {
    int counter = compressedPoints[offset + COUNTER_OFFSET] & 0xff;
    if (counter == 0
        || canonicalEncodings.contains(
            ByteBuffer.wrap(compressedPoints, offset, Point.BYTE_COUNT))) {
      return true;
    }
    byte[] encoding = Arrays.copyOfRange(compressedPoints, offset, offset + Point.BYTE_COUNT);
    for (int smallerCounter = 0; smallerCounter < counter; smallerCounter++) {
      encoding[COUNTER_OFFSET] = (byte) smallerCounter;
      if (Point.tryDecode(encoding).isPresent()) {
        return false;
      }
    }
    if (canonicalEncodings.size() < MAXIMUM_CACHE_SIZE) {
      encoding[COUNTER_OFFSET] = (byte) counter;
      canonicalEncodings.add(ByteBuffer.wrap(encoding));
    }
    return true;
  }

  public Optional<List<Integer>> decode(Point plaintext) {
    int[] answers = new int[choiceCounts.size()];
    return decode(plaintext.toBytes(), 0, answers)
        ? Optional.of(Arrays.stream(answers).boxed().toList())
        : Optional.empty();
  }
}
