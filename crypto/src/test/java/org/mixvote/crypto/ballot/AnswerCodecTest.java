package org.mixvote.crypto.ballot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.mixvote.common.ByteWriter;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;

class AnswerCodecTest {
  @Property(seed = "1", tries = 100)
  void decodesWhatWasEncoded(
      @ForAll @Size(min = 1, max = 30) List<@IntRange(max = 255) Integer> answers) {
    var codec = new AnswerCodec(Collections.nCopies(answers.size(), 255));

    assertThat(codec.decode(codec.encode(answers))).contains(answers);
  }

  @Test
  void otherPointsAreInvalidBallots() {
    var codec = new AnswerCodec(List.of(2));
    var widerCodec = new AnswerCodec(List.of(3, 1));

    assertThat(codec.decode(widerCodec.encode(List.of(2, 0)))).contains(List.of(2));
    assertThat(codec.decode(widerCodec.encode(List.of(3, 0)))).isEmpty();
    assertThat(codec.decode(widerCodec.encode(List.of(2, 1)))).isEmpty();
    assertThat(codec.decode(codec.encode(List.of(1)).negate())).isEmpty();
    assertThat(codec.decode(Point.IDENTITY)).isEmpty();
    assertThatThrownBy(() -> codec.encode(List.of(3))).hasMessageContaining("question 0");
  }

  @Property(seed = "2", tries = 10)
  void onlyTheFirstCounterDecodes(@ForAll @IntRange(max = 255) int answer) {
    var codec = new AnswerCodec(List.of(255));
    var lenientCodec = new AnswerCodec(List.of(255), /* isFirstCounterRequired= */ false);
    List<Point> plaintexts = listEmbeddings(codec.encode(List.of(answer)));

    assertThat(plaintexts)
        .hasSizeGreaterThan(64)
        .allSatisfy(
            plaintext -> assertThat(lenientCodec.decode(plaintext)).contains(List.of(answer)));
    // The second pass reads the cache.
    for (int pass = 0; pass < 2; pass++) {
      assertThat(plaintexts)
          .filteredOn(plaintext -> codec.decode(plaintext).isPresent())
          .containsExactly(codec.encode(List.of(answer)));
    }
  }

  @Test
  void markedBallotFailsTheSecondDeviceTest() {
    var codec = new AnswerCodec(List.of(2));
    Point marked = listEmbeddings(codec.encode(List.of(1))).get(1);
    var writer = new ByteWriter();
    Ciphertext.encrypt(marked, Point.GENERATOR, Scalar.of(7)).encode(writer);
    var context = new BallotContext(new ByteWriter().toHash(), Point.GENERATOR);

    assertThat(new BallotOpening(Scalar.of(7), List.of(1)).computeFingerprint(context, codec))
        .isNotEqualTo(BallotOpening.computeFingerprint(context.electionId(), writer.toBytes()));
  }

  /** Returns the points that differ from {@code plaintext} at most in the counter, ascending. */
  private static List<Point> listEmbeddings(Point plaintext) {
    List<Point> points = new ArrayList<>();
    byte[] encoding = plaintext.toBytes();
    for (int counter = 0; counter <= 0xff; counter++) {
      encoding[Point.BYTE_COUNT - 1] = (byte) counter;
      Point.tryDecode(encoding).ifPresent(points::add);
    }
    return points;
  }
}
