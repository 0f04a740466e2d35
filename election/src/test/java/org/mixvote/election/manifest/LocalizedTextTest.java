package org.mixvote.election.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalizedTextTest {
  @ParameterizedTest
  @CsvSource({
    "de de-CH en, de-CH, de-CH",
    "de de-CH en, DE-ch, de-CH",
    "de de-AT en, de-CH, de",
    "de-CH en, de, de-CH",
    "de-CH en, de_CH, de-CH",
    "de-CH en-GB, en, en-GB",
    "de-CH en-GB, fr, en-GB",
    "en frr, fr, en",
    "de it, fr, de"
  })
  void selectsTheClosestTranslation(String availableTags, String requestedTag, String expectedTag) {
    LocalizedText text =
        LocalizedText.of(
            Arrays.stream(availableTags.split(" "))
                .collect(Collectors.toMap(tag -> tag, tag -> tag)));

    assertThat(text.getText(requestedTag)).isEqualTo(expectedTag);
  }
}
