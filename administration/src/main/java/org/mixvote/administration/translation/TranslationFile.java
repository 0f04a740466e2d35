package org.mixvote.administration.translation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.stream.Collectors;
import org.mixvote.administration.input.CsvTable;
import org.mixvote.administration.input.TextFiles;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.administration.voters.DamagedText;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.MalformedDataException;

/** The spreadsheet in which an office translates the voting page and the letters. */
public final class TranslationFile {
  private static final int MAXIMUM_BYTE_COUNT = 4 << 20;
  private static final int MAXIMUM_LISTED_ERROR_COUNT = 20;

  private final Map<String, String> englishTexts = BuiltInTexts.readEnglishTexts();
  private final Map<String, String> keysByNormalizedKey = new HashMap<>();
  private final Map<String, Long> lineNumbersByKey = new HashMap<>();
  private final SortedMap<String, String> texts = new TreeMap<>();
  private final List<String> errors = new ArrayList<>();

  private TranslationFile() {
    englishTexts
        .keySet()
        .forEach(key -> keysByNormalizedKey.put(CsvTable.normalizeValue(key), key));
  }

  /**
   * Creates {@code file} with each key, its English text and an empty cell; returns their count.
   */
  public static int writeTemplate(Path file, SpreadsheetCsv csv) throws IOException {
    Map<String, String> englishTexts = BuiltInTexts.readEnglishTexts();
    StringBuilder content =
        new StringBuilder(csv.formatHeader(List.of("key", "english", "translation")));
    englishTexts.forEach((key, text) -> content.append(csv.formatRow(List.of(key, text, ""))));
    DurableFiles.createFile(file, content.toString().getBytes(UTF_8));
    return englishTexts.size();
  }

  /**
   * Returns the texts by key, or throws {@link MalformedDataException} with each one that is
   * missing or damaged. Keys that this release does not use are dropped, so that a file outlives a
   * release.
   */
  public static SortedMap<String, String> readTexts(Path file) throws IOException {
    return TextFiles.parseFile(
        file,
        MAXIMUM_BYTE_COUNT,
        reader -> {
          TranslationFile translation = new TranslationFile();
          CsvTable.readRows(reader, List.of("key", "translation"), translation::addRow);
          return translation.requireComplete();
        });
  }

  private void addRow(CsvTable.Row row) {
    String key = keysByNormalizedKey.get(CsvTable.normalizeValue(row.cells().getFirst()));
    String text =
        Normalizer.normalize(row.cells().getLast(), Normalizer.Form.NFC).replaceAll("\\s+", " ");
    if (key == null || text.isEmpty()) {
      return;
    }
    String subject = "line %s: %s".formatted(row.lineNumber(), key);
    Long earlierLineNumber = lineNumbersByKey.putIfAbsent(key, row.lineNumber());
    String earlierText = texts.putIfAbsent(key, text);
    SortedSet<String> placeholders = listPlaceholders(englishTexts.getOrDefault(key, ""));
    if (earlierText != null && !earlierText.equals(text)) {
      errors.add("%s has another text on line %s".formatted(subject, earlierLineNumber));
    } else if (DamagedText.isDamagedProse(text)) {
      errors.add(
          "%s is \"%.40s\", which a spreadsheet has damaged; save the file as \"CSV UTF-8\""
              .formatted(subject, text));
    } else if (!listPlaceholders(text).equals(placeholders)) {
      errors.add(
          "%s has the placeholders %s, expected %s"
              .formatted(subject, listPlaceholders(text), placeholders));
    }
  }

  private SortedMap<String, String> requireComplete() {
    englishTexts.keySet().stream()
        .filter(key -> !texts.containsKey(key))
        .forEach(key -> errors.add(key + " has no translation"));
    if (errors.isEmpty()) {
      return texts;
    }
    int omittedCount = errors.size() - MAXIMUM_LISTED_ERROR_COUNT;
    throw new MalformedDataException(
        errors.stream().limit(MAXIMUM_LISTED_ERROR_COUNT).collect(Collectors.joining("; "))
            + (omittedCount > 0 ? "; and %s more".formatted(omittedCount) : ""));
  }

  private static SortedSet<String> listPlaceholders(String text) {
    return BuiltInTexts.PLACEHOLDER
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
