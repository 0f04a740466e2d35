package org.mixvote.administration.translation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.mixvote.administration.output.Language;
import org.mixvote.administration.output.SpreadsheetCsv;

class TranslationFileTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void readsACompletedTemplate(SpreadsheetCsv csv) throws IOException {
    Path file = directory.resolve("texts.csv");
    int textCount = TranslationFile.writeTemplate(file, csv);
    assertThatThrownBy(() -> TranslationFile.readTexts(file))
        .hasMessageContainingAll("letter.cast has no translation", "and " + (textCount - 20));
    Files.writeString(
        file, Files.readString(file).replaceAll("(\"[^\"]*\")([,;])\"\"\r", "$1$2$1\r"));

    assertThat(TranslationFile.readTexts(file))
        .hasSize(textCount)
        .containsEntry("page.code", "Code {number}")
        .containsEntry("letter.instructions", "How to vote");
  }

  @ParameterizedTest
  @EnumSource
  void builtInLettersAreCompleteTranslations(Language language) throws IOException {
    Map<String, String> texts = BuiltInTexts.readEnglishTexts();
    texts.keySet().removeIf(key -> key.startsWith(BuiltInTexts.LETTER_PREFIX));
    texts.putAll(BuiltInTexts.readLetterTexts(language));
    texts.replaceAll((_, text) -> text.replace('\u00a0', ' '));

    assertThat(TranslationFile.readTexts(writeTexts(texts, ""))).isEqualTo(texts);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      page.kode,Codice {number}                | page.code has no translation
      page.code,Codice {numero}                | has the placeholders [{numero}], expected [{number}]
      page.code,??? {number}                   | a spreadsheet has damaged
      page.code,CÃ³digo {number}               | a spreadsheet has damaged
      page.code,#NAME?                         | a spreadsheet has damaged
      page.code,Codice, {number}               | has 3 cells
      page.code,A {number}~page.code,B {number} | has another text on line
      """)
  void namesTheCauseOfAnUnusableText(String rows, String expectedCause) throws IOException {
    Map<String, String> texts = BuiltInTexts.readEnglishTexts();
    texts.remove("page.code");
    Path file = writeTexts(texts, rows.replace('~', '\n'));

    assertThatThrownBy(() -> TranslationFile.readTexts(file))
        .hasMessageContainingAll("texts.csv", expectedCause);
  }

  private Path writeTexts(Map<String, String> texts, String furtherRows) throws IOException {
    return Files.writeString(
        directory.resolve("texts.csv"),
        texts.entrySet().stream()
            .map(entry -> SpreadsheetCsv.COMMA.formatRow(List.of(entry.getKey(), entry.getValue())))
            .collect(Collectors.joining("", "Key,Translation\n", furtherRows)));
  }
}
