package org.mixvote.administration.translation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Properties;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.mixvote.administration.output.Language;

/** The texts that this release has for voters, by the keys of a translation file. */
final class BuiltInTexts {
  static final String LETTER_PREFIX = "letter.";
  static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");

  private BuiltInTexts() {}

  /** Returns every text that a translation needs: the letter's, then the page's in screen order. */
  static SequencedMap<String, String> readEnglishTexts() {
    SequencedMap<String, String> texts = new LinkedHashMap<>(readLetterTexts(Language.EN));
    // The build copies the page's source file, which is one object literal.
    String source = readResource("english.ts");
    try {
      JsonMapper.builder()
          .enable(
              JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES,
              JsonReadFeature.ALLOW_SINGLE_QUOTES,
              JsonReadFeature.ALLOW_TRAILING_COMMA,
              JsonReadFeature.ALLOW_JAVA_COMMENTS)
          .build()
          .readTree(source.substring(source.indexOf("= {") + 1))
          .forEachEntry((key, text) -> texts.put("page." + key, text.asText()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return texts;
  }

  static Map<String, String> readLetterTexts(Language language) {
    Properties properties = new Properties();
    try {
      properties.load(
          new StringReader(readResource("letter_" + language.getTag() + ".properties")));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    Map<String, String> texts = new TreeMap<>();
    properties.forEach((key, text) -> texts.put(LETTER_PREFIX + key, text.toString()));
    return texts;
  }

  private static String readResource(String name) {
    try (InputStream input = requireNonNull(BuiltInTexts.class.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
