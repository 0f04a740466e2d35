package org.mixvote.administration.input;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.Json;

/** A value in a JSON or TOML file that a user wrote. Every error names the key and its value. */
public final class Document {
  private static final int MAXIMUM_BYTE_COUNT = 4 << 20;
  private static final Pattern INVISIBLE_CHARACTER = Pattern.compile("[\\p{Z}\\p{Cf}&&[^ ]]");
  private static final Pattern UNESCAPED_QUOTE =
      Pattern.compile("[=:]\\h*\"[^\"\\\\]*+\"[\\p{L}\\d]");

  private static final Pattern ASSIGNMENT = Pattern.compile("^\\s*[a-z_]+\\s*=\\s*[^=\\s]");

  private final JsonNode node;
  private final String path;

  private Document(JsonNode node, String path) {
    this.node = node;
    this.path = path;
  }

  /** Reads {@code file} in the syntax of {@code mapper} and converts its top-level value. */
  public static <T> T parseFile(Path file, ObjectMapper mapper, Function<Document, T> converter)
      throws IOException {
    return TextFiles.parseFile(
        file,
        MAXIMUM_BYTE_COUNT,
        reader -> {
          List<String> lines = reader.readAllLines();
          try {
            JsonNode root =
                mapper
                    .reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .readTree(String.join("\n", lines));
            return converter.apply(new Document(root, ""));
          } catch (JsonProcessingException exception) {
            throw new MalformedDataException(describeSyntaxError(exception, lines), exception);
          }
        });
  }

  /**
   * Quotes the line, and spells out the invisible characters that word processors insert. A file
   * without several assignments is not quoted: it may be a secret that was named by mistake.
   */
  private static String describeSyntaxError(JsonProcessingException exception, List<String> lines) {
    List<String> usedLines = lines.stream().filter(line -> !line.isBlank()).toList();
    if (usedLines.size() == 1 && !usedLines.getFirst().matches("\\s*[\\[{].*")) {
      // Such a line may be a passphrase, so neither it nor the parser's message is quoted.
      return "has one line of other text, expected keys and values";
    }
    JsonLocation location = exception.getLocation();
    if (location == null || location.getLineNr() < 1 || location.getLineNr() > lines.size()) {
      return Json.describeSyntaxError(exception);
    }
    if (lines.stream().filter(ASSIGNMENT.asPredicate()).count() < 2) {
      return "line %s: %s".formatted(location.getLineNr(), Json.describeSyntaxError(exception));
    }
    String line =
        INVISIBLE_CHARACTER
            .matcher("%.120s".formatted(lines.get(location.getLineNr() - 1)))
            .replaceAll(match -> "<" + Character.getName(match.group().codePointAt(0)) + ">");
    String cause =
        UNESCAPED_QUOTE.matcher(lines.get(location.getLineNr() - 1)).find()
            ? "a text contains a straight quote; write it as \\\" or use typographic quotes"
            : exception.getOriginalMessage();
    return "line %s: %s, in: %s".formatted(location.getLineNr(), cause, line);
  }

  /** Returns the value of {@code key}, written in any letter case, unless it is absent or null. */
  public Optional<Document> findField(String key) {
    List<String> matches = listKeys().stream().filter(key::equalsIgnoreCase).toList();
    if (matches.size() > 1) {
      throw new MalformedDataException(getFieldPath(key) + " appears twice: " + matches);
    }
    return matches.stream()
        .map(node::path)
        .filter(value -> !value.isNull())
        .map(value -> new Document(value, getFieldPath(key)))
        .findFirst();
  }

  public Document getField(String key) {
    return findField(key)
        .orElseThrow(() -> new MalformedDataException(getFieldPath(key) + " is missing"));
  }

  public List<String> listKeys() {
    requireValue(node.isObject(), "an object");
    return node.properties().stream().map(Map.Entry::getKey).toList();
  }

  /** Refuses other keys, so that a misspelled setting does not silently get its default. */
  public void requireKnownKeys(List<String> knownKeys) {
    if (path.isEmpty()
        && !listKeys().isEmpty()
        && knownKeys.stream().allMatch(key -> findField(key).isEmpty())) {
      throw new MalformedDataException("has none of the keys " + knownKeys);
    }
    for (String key : listKeys()) {
      if (knownKeys.stream().noneMatch(key::equalsIgnoreCase)) {
        throw new MalformedDataException(
            "unknown key %s, expected one of %s".formatted(getFieldPath(key), knownKeys));
      }
    }
  }

  public List<Document> toList(int minimumCount, int maximumCount) {
    requireValue(
        node.isArray() && node.size() >= minimumCount && node.size() <= maximumCount,
        "a list of %s to %s elements".formatted(minimumCount, maximumCount));
    return IntStream.range(0, node.size())
        .mapToObj(index -> new Document(node.path(index), path + "[" + index + "]"))
        .toList();
  }

  public int toInteger(int minimum, int maximum) {
    requireValue(
        node.canConvertToExactIntegral()
            && node.canConvertToInt()
            && node.intValue() >= minimum
            && node.intValue() <= maximum,
        "an integer from %s to %s".formatted(minimum, maximum));
    return node.intValue();
  }

  public double toDouble(int minimum, int maximum) {
    requireValue(
        node.isNumber() && node.doubleValue() >= minimum && node.doubleValue() <= maximum,
        "a number from %s to %s".formatted(minimum, maximum));
    return node.doubleValue();
  }

  public boolean toBoolean() {
    requireValue(node.isBoolean(), "true or false");
    return node.booleanValue();
  }

  /** Returns the keys and indexes that lead to this value. */
  public String getPath() {
    return path;
  }

  public boolean isText() {
    return node.isTextual();
  }

  public String toText() {
    requireValue(isText() && !node.textValue().isBlank(), "non-empty text");
    return node.textValue();
  }

  /** Returns the error for a value that is not what {@code expected} describes. */
  public MalformedDataException createError(String expected) {
    return new MalformedDataException(
        "%s is %.80s, expected %s"
            .formatted(
                path.isEmpty() ? "the content" : path,
                node.isMissingNode() ? "empty" : node,
                expected));
  }

  private void requireValue(boolean isValid, String expected) {
    if (!isValid) {
      throw createError(expected);
    }
  }

  private String getFieldPath(String key) {
    return path.isEmpty() ? key : path + "." + key;
  }
}
