package org.mixvote.administration.rollchange;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeKindTest {
  @ParameterizedTest
  @ValueSource(strings = {"paper", " Paper. ", "ＰＡＰＥＲ"})
  void parsesAChangeAsItIsTyped(String text) {
    assertThat(ChangeKind.parse(text)).contains(ChangeKind.PAPER);
  }

  @ParameterizedTest
  @ValueSource(strings = {"paper?", "no paper", "paper..."})
  void refusesADoubtfulChange(String text) {
    assertThat(ChangeKind.parse(text)).isEmpty();
  }
}
