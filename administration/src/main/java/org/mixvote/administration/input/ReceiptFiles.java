package org.mixvote.administration.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.tlog.LogIdentity;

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

  /** One occurrence of a receipt in a file, which may end before its last signatures. */
  private record Copy(String entryId, int signatureCount, String text) {}

  private ReceiptFiles() {}

  /** Passes the canonical text to {@code parser}. {@code kind} names the file in errors. */
  public static <T> T readReceipt(Path file, String kind, Function<byte[], T> parser)
      throws IOException {
    return DocumentFiles.readDocument(file, kind, bytes -> parser.apply(restoreText(bytes)));
  }

  /** A mail can repeat the receipt in a preview, a quotation or a part with another encoding. */
  private static byte[] restoreText(byte[] bytes) {
    String content = new String(bytes, ISO_8859_1);
    List<String> segments =
        Stream.of(content, decodeQuotedPrintable(content))
            .map(text -> IGNORED_CHARACTERS.matcher(text).replaceAll(""))
            .flatMap(symbols -> Stream.of(symbols.split(START, -1)).skip(1))
            .toList();
    List<Copy> copies = segments.stream().flatMap(segment -> parseCopy(segment).stream()).toList();
    if (copies.isEmpty()) {
      throw new MalformedDataException(
          segments.isEmpty()
              ? "has no line \"c2sp.org/tlog-proof@v1\" followed by a line \"extra\"; if it is a saved mail, save its attachment or text instead"
              : "a part of the receipt is missing or altered");
    }
    if (copies.stream().map(Copy::entryId).distinct().count() > 1) {
      throw new MalformedDataException("has more than one receipt");
    }
    return copies.stream()
        .sorted(Comparator.comparingInt(Copy::signatureCount).reversed())
        .toList()
        .getFirst()
        .text()
        .getBytes(UTF_8);
  }

  /** Parses the symbols between one {@link #START} and the next. */
  private static Optional<Copy> parseCopy(String segment) {
    Matcher fields = FIELDS.matcher(segment);
    if (!fields.lookingAt()) {
      return Optional.empty();
    }
    // Signatures after another origin line belong to an unreadable copy, such as one in HTML.
    String signatures = segment.substring(fields.end()).split(LogIdentity.ORIGIN_PREFIX, 2)[0];
    List<String> signatureLines =
        SIGNATURE
            .matcher(signatures)
            .results()
            .map(line -> "— %s %s\n".formatted(line.group(1), line.group(2)))
            .distinct()
            .toList();
    String text =
        "c2sp.org/tlog-proof@v1\nextra %s\nindex %s\n%s\n%s\n%s\n%s\n\n%s"
            .formatted(
                fields.group("entry"),
                fields.group("index"),
                fields.group("proof").replace("=", "=\n"),
                fields.group("origin"),
                fields.group("size"),
                fields.group("root"),
                String.join("", signatureLines));
    return Optional.of(
        new Copy(fields.group("origin") + fields.group("index"), signatureLines.size(), text));
  }

  /** RFC 2045. It removes a plain receipt's base64 padding, so the plain form is read too. */
  public static String decodeQuotedPrintable(String text) {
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
