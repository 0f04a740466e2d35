package org.mixvote.administration.voters;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpellingTest {
  @Test
  void tableAgreesWithTheGeneralConversionOnEveryPairOfCharacters() {
    int limit = Spelling.LATIN_LIMIT;

    assertThat(
            IntStream.range(0, limit * limit)
                .mapToObj(
                    pair -> Character.toString(pair / limit) + Character.toString(pair % limit))
                .map(pair -> pair + "x" + pair + pair)
                .filter(
                    text -> !Spelling.foldWords(text).equals(Spelling.foldCharacters(text).strip()))
                .limit(10))
        .isEmpty();
  }
}
