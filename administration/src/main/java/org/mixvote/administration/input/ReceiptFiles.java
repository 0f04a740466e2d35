package org.mixvote.administration.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.DocumentFiles;

/**
 * Reads a receipt that mail or an editor has wrapped, quoted, re-encoded or surrounded with text.
 * Its base64 characters alone determine the canonical text, which is then verified as usual.
 */
public final class ReceiptFiles {
  private static final Pattern IGNORED_CHARACTERS = Pattern.compile("[^A-Za-z0-9+/=]+");
  private static final String START = "c2sporg/tlogproofv1extra";
  private static final Pattern FIELDS =
      Pattern.compile(
          """
          (?<entry>.+?) index (?<index>\\d{1,19}) (?<proof>(?:[^=]{43}=){0,64})
          (?<origin>mixvote/v1/[0-9a-f]{64}) (?<size>\\d{1,19}) (?<root>[^=]{43}=)
          """,
          Pattern.COMMENTS);
  private static final Pattern SIGNATURE = Pattern.compile("(mixvote/replica/\\d{1,5})([^=]{91}=)");
  private static final Pattern QUOTED_PRINTABLE_ESCAPE =
      Pattern.compile("=(?:(\\p{XDigit}{2})|[ \\t]*\\R)");

  private ReceiptFiles() {}

  /** Passes the canonical text to {@code parser}. {@code kind} names the file in errors. */
  public static <T> T readReceipt(Path file, String kind, Function<byte[], T> parser)
      throws IOException {
    return DocumentFiles.readDocument(file, kind, bytes -> parser.apply(restoreText(bytes)));
  }

  private static byte[] restoreText(byte[] bytes) {
    String content = new String(bytes, ISO_8859_1);
    String symbols =
        Stream.of(content, decodeQuotedPrintable(content))
            .map(text -> IGNORED_CHARACTERS.matcher(text).replaceAll(""))
            .filter(candidate -> matchFields(candidate).isPresent())
            .findFirst()
            .orElseThrow(
                () ->
                    new MalformedDataException(
                        IGNORED_CHARACTERS.matcher(content).replaceAll("").contains(START)
                            ? "a part of the receipt is missing or altered"
                            : "has no line \"c2sp.org/tlog-proof@v1\"; if it is a saved mail, save its attachment or text instead"));
    MatchResult fields = matchFields(symbols).orElseThrow();
    // A mail can repeat the receipt, in a quotation or, possibly unreadable, in its HTML part.
    if (Stream.of(symbols.split(START, -1))
        .skip(1)
        .map(FIELDS::matcher)
        .filter(Matcher::lookingAt)
        .anyMatch(
            other ->
                Stream.of("origin", "index")
                    .anyMatch(name -> !other.group(name).equals(fields.group(name))))) {
      throw new MalformedDataException("has more than one receipt");
    }
    StringBuilder text =
        new StringBuilder(
            "c2sp.org/tlog-proof@v1\nextra %s\nindex %s\n%s\n%s\n%s\n%s\n\n"
                .formatted(
                    fields.group("entry"),
                    fields.group("index"),
                    fields.group("proof").replace("=", "=\n"),
                    fields.group("origin"),
                    fields.group("size"),
                    fields.group("root")));
    SIGNATURE
        .matcher(symbols.substring(fields.end()))
        .results()
        .map(line -> "— %s %s\n".formatted(line.group(1), line.group(2)))
        .distinct()
        .forEach(text::append);
    return text.toString().getBytes(UTF_8);
  }

  private static Optional<MatchResult> matchFields(String symbols) {
    int start = symbols.indexOf(START);
    if (start < 0) {
      return Optional.empty();
    }
    Matcher fields = FIELDS.matcher(symbols).region(start + START.length(), symbols.length());
    return fields.lookingAt() ? Optional.of(fields) : Optional.empty();
  }

  /**
   * RFC 2045. It would remove a plain receipt's base64 padding, so the plain form is tried first.
   */
  private static String decodeQuotedPrintable(String text) {
    return QUOTED_PRINTABLE_ESCAPE
        .matcher(text)
        .replaceAll(
            escape ->
                escape.group(1) == null
                    ? ""
                    : Matcher.quoteReplacement(
                        Character.toString(HexFormat.fromHexDigits(escape.group(1)))));
  }
}
