package org.mixvote.election.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.PropertyBindingException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import org.mixvote.common.MalformedDataException;

/**
 * The JSON mapping of records. Keys are snake_case, enum constants lower case, and hashes, keys,
 * signatures and points hexadecimal. A component is required unless it is {@code Nullable}, and a
 * null component is omitted.
 */
public final class Json {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .annotationIntrospector(new RecordIntrospector())
          .addModule(new TextValueModule())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .addModule(new LowerCaseEnumModule())
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .build();
  private static final Pattern TRAILING_COMMA_MESSAGE =
      Pattern.compile("Unexpected character \\('[]}]'.*(field name|expected a (valid )?value)");
  private static final Pattern COMMENT_MESSAGE =
      Pattern.compile("Unexpected character \\('/'.*comment");
  private static final List<Class<?>> INTEGER_TYPES =
      List.of(int.class, long.class, Integer.class, Long.class);

  private Json() {}

  /** Returns UTF-8 JSON with no white space, and a record's keys in the order of its components. */
  public static byte[] encode(Object value) {
    return writeText(MAPPER.writer(), value).getBytes(UTF_8);
  }

  /** Returns indented UTF-8 JSON that ends with a line feed. */
  public static byte[] encodePretty(Object value) {
    return (writeText(MAPPER.writerWithDefaultPrettyPrinter(), value) + "\n").getBytes(UTF_8);
  }

  /** Decodes {@code bytes}, or throws {@link MalformedDataException} with the key and the line. */
  public static <T> T decode(byte[] bytes, Class<T> type) {
    return readValue(MAPPER.reader(), bytes, type);
  }

  public static <T> T decodeIgnoringUnknownKeys(byte[] bytes, Class<T> type) {
    return readValue(
        MAPPER.reader().without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES), bytes, type);
  }

  /** Tells whether {@code bytes} start with a complete JSON object. */
  public static boolean isWellFormed(byte[] bytes) {
    try (JsonParser parser = MAPPER.createParser(bytes)) {
      return parser.nextToken() == JsonToken.START_OBJECT
          && parser.skipChildren().hasToken(JsonToken.END_OBJECT);
    } catch (IOException _) {
      return false;
    }
  }

  /** Builds the mapping of {@code type} ahead of its first use. */
  public static void prepareMapping(Class<?> type) {
    var _ = MAPPER.readerFor(type);
    var _ = MAPPER.writerFor(type);
  }

  public static void requireFormatVersion(int actual, int expected) {
    if (actual != expected) {
      throw new MalformedDataException(
          "format_version is %s, but only version %s is supported".formatted(actual, expected));
    }
  }

  /** Describes a parser's failure without quoting its input, which may be secret. */
  public static String describeSyntaxError(JsonProcessingException exception) {
    String message = exception.getOriginalMessage();
    if (COMMENT_MESSAGE.matcher(message).lookingAt()) {
      return "JSON allows no comments";
    }
    if (TRAILING_COMMA_MESSAGE.matcher(message).lookingAt()) {
      return "a key or value is missing before a closing bracket; if there is none, remove the comma";
    }
    return message.startsWith("Duplicate field") ? message : "invalid syntax";
  }

  private static String writeText(ObjectWriter writer, Object value) {
    try {
      return writer.writeValueAsString(value);
    } catch (JsonProcessingException exception) {
      throw new IllegalArgumentException(value.getClass() + " has no JSON encoding", exception);
    }
  }

  private static <T> T readValue(ObjectReader reader, byte[] bytes, Class<T> type) {
    try {
      T value = reader.readValue(bytes, type);
      if (value == null) {
        throw new MalformedDataException("the JSON document is null");
      }
      return value;
    } catch (JsonProcessingException exception) {
      throw new MalformedDataException(describeReason(exception) + describeLocation(exception));
    } catch (IOException exception) {
      throw new MalformedDataException("invalid text encoding");
    }
  }

  /**
   * Quotes a value only under a known key. Jackson's other messages, and so the causes, quote text
   * that may be a secret file's, which a user has named by mistake.
   */
  private static String describeReason(JsonProcessingException exception) {
    if (exception.getCause() instanceof JsonParseException syntaxError) {
      return describeReason(syntaxError);
    }
    if (exception instanceof JsonParseException syntaxError) {
      if (COMMENT_MESSAGE.matcher(exception.getOriginalMessage()).lookingAt()) {
        return describeSyntaxError(exception);
      }
      return syntaxError.getProcessor() != null
              && syntaxError.getProcessor().getParsingContext().inRoot()
          ? "expected one JSON object and no other text"
          : describeSyntaxError(exception);
    }
    if (!(exception instanceof JsonMappingException mapping) || mapping.getPath().isEmpty()) {
      return exception.getCause() instanceof RuntimeException refusal
          ? String.valueOf(refusal.getMessage())
          : "expected one JSON object";
    }
    if (exception instanceof InvalidNullException missing) {
      return "missing value for key " + missing.getPropertyName();
    }
    if (exception instanceof PropertyBindingException unknown) {
      return "unknown key " + unknown.getPropertyName();
    }
    if (exception instanceof MismatchedInputException mismatch
        && INTEGER_TYPES.stream().anyMatch(type -> type.equals(mismatch.getTargetType()))
        && mismatch.getOriginalMessage().startsWith("Cannot coerce")) {
      return "expected an integer, without quotes or a decimal point";
    }
    return exception.getCause() instanceof RuntimeException cause
        ? String.valueOf(cause.getMessage())
        : exception.getOriginalMessage();
  }

  private static String describeLocation(JsonProcessingException exception) {
    StringBuilder path = new StringBuilder("$");
    if (exception instanceof JsonMappingException mapping) {
      for (JsonMappingException.Reference step : mapping.getPath()) {
        path.append(
            step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName());
      }
    }
    JsonLocation location = exception.getLocation();
    return " (at " + path + (location == null ? "" : ", line " + location.getLineNr()) + ")";
  }
}
