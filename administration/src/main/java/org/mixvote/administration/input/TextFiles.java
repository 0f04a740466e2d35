package org.mixvote.administration.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.ProgressListener;

/** Reads users' text files: UTF-8, or the encoding that a byte-order mark declares. */
public final class TextFiles {
  /** The first bytes of files that users mistake for a text export, read as ISO 8859-1. */
  private static final Map<String, String> FILE_TYPES =
      Map.of(
          "PK\3\4", "a workbook (.xlsx, .ods), a Word document or a ZIP archive",
          "\320\317\21\340", "an Excel workbook (.xls) or another Office document",
          "\37\213", "a gzip archive",
          "%PDF", "a PDF document",
          "{\\rtf", "an RTF document",
          "<?xml", "an XML document");

  private static final int SIGNATURE_BYTE_COUNT = 5;

  /** Consumes the characters of a file. */
  @FunctionalInterface
  public interface Parser<T> {
    T parseText(BufferedReader reader) throws IOException;
  }

  private TextFiles() {}

  /** Parses {@code file}, and prefixes its path to every {@link MalformedDataException}. */
  public static <T> T parseFile(Path file, long maximumByteCount, Parser<T> parser)
      throws IOException {
    return parseFile(file, maximumByteCount, UTF_8, "", ProgressListener.NONE, parser);
  }

  /**
   * Parses {@code file}, which is in {@code encoding} unless it has a byte-order mark.
   *
   * @param encodingAdvice ends the message for undecodable bytes
   */
  public static <T> T parseFile(
      Path file,
      long maximumByteCount,
      Charset encoding,
      String encodingAdvice,
      ProgressListener progress,
      Parser<T> parser)
      throws IOException {
    long byteCount = Files.size(file);
    if (Files.isDirectory(file)) {
      throw new MalformedDataException(file + ": is a directory, expected a file");
    }
    if (byteCount > maximumByteCount) {
      throw new MalformedDataException(
          "%s: has %s bytes, the limit is %s".formatted(file, byteCount, maximumByteCount));
    }
    try (InputStream bytes = openWithProgress(file, "reading bytes", progress)) {
      requirePlainText(bytes);
      BOMInputStream input =
          BOMInputStream.builder()
              .setInputStream(bytes)
              .setByteOrderMarks(
                  ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
              .get();
      Charset charset = input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : encoding;
      try {
        return parser.parseText(
            new BufferedReader(new InputStreamReader(input, charset.newDecoder())));
      } catch (CharacterCodingException exception) {
        throw new MalformedDataException(
            "%sis not %s text; save it as UTF-8 (from a spreadsheet, as \"CSV UTF-8\")%s"
                .formatted(locateUndecodableLine(file, charset), charset, encodingAdvice),
            exception);
      }
    } catch (MalformedDataException exception) {
      throw new MalformedDataException(file + ": " + exception.getMessage(), exception);
    }
  }

  /** Opens a buffered stream that reports the bytes read from {@code file} as {@code task}. */
  public static InputStream openWithProgress(Path file, String task, ProgressListener progress)
      throws IOException {
    long byteCount = Files.size(file);
    AtomicLong readCount = new AtomicLong();
    return new BufferedInputStream(
        BoundedInputStream.builder()
            .setInputStream(Files.newInputStream(file))
            .setAfterRead(
                count ->
                    progress.reportCount(task, readCount.addAndGet(Math.max(count, 0)), byteCount))
            .get());
  }

  private static void requirePlainText(InputStream input) throws IOException {
    input.mark(SIGNATURE_BYTE_COUNT);
    String start = new String(input.readNBytes(SIGNATURE_BYTE_COUNT), ISO_8859_1);
    input.reset();
    FILE_TYPES.forEach(
        (signature, type) -> {
          if (start.startsWith(signature)) {
            throw new MalformedDataException(
                "is " + type + ", expected plain text; export a table as CSV");
          }
        });
  }

  /** Reads {@code file} again, because a decoder fails ahead of its reader's line. */
  private static String locateUndecodableLine(Path file, Charset charset) throws IOException {
    if (!Files.isRegularFile(file)) {
      return "";
    }
    try (LineNumberReader reader =
        new LineNumberReader(new InputStreamReader(Files.newInputStream(file), charset))) {
      int character = reader.read();
      while (character >= 0 && character != '\ufffd') {
        character = reader.read();
      }
      return "line " + (reader.getLineNumber() + 1) + " ";
    }
  }
}
