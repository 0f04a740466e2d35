package org.mixvote.election.json;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.mixvote.common.MalformedDataException;

/** Reads small documents from disk. */
public final class DocumentFiles {
  public static final int MAXIMUM_BYTE_COUNT = 4 << 20;

  /** For a document that repeats a manifest's content, with indentation and additions. */
  public static final int MAXIMUM_DERIVED_BYTE_COUNT = 64 << 20;

  private DocumentFiles() {}

  /** Decodes {@code file}, and adds its path to any {@link MalformedDataException}. */
  public static <T> T readDocument(Path file, Function<byte[], T> decoder) throws IOException {
    return readDocument(file, MAXIMUM_BYTE_COUNT, decoder);
  }

  /** Decodes a JSON file. {@code kind}, such as "a draft", helps a user who named another file. */
  public static <T> T readJson(Path file, Class<T> type, String kind) throws IOException {
    return readDocument(file, kind, bytes -> Json.decode(bytes, type));
  }

  /** Decodes {@code file}, and names the expected {@code kind} of file if it is malformed. */
  public static <T> T readDocument(Path file, String kind, Function<byte[], T> decoder)
      throws IOException {
    return readDocument(file, kind, MAXIMUM_BYTE_COUNT, decoder);
  }

  public static <T> T readDocument(
      Path file, String kind, int maximumByteCount, Function<byte[], T> decoder)
      throws IOException {
    try {
      return readDocument(file, maximumByteCount, decoder);
    } catch (MalformedDataException exception) {
      throw new MalformedDataException(
          exception.getMessage() + "; the file must be " + kind, exception);
    }
  }

  /** Decodes a file of at most {@code maximumByteCount} bytes. */
  public static <T> T readDocument(Path file, int maximumByteCount, Function<byte[], T> decoder)
      throws IOException {
    if (Files.isDirectory(file)) {
      throw new FileSystemException(file.toString(), null, "is a directory, expected a file");
    }
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(maximumByteCount + 1);
      if (bytes.length > maximumByteCount) {
        throw new MalformedDataException("larger than " + maximumByteCount + " bytes");
      }
      return decoder.apply(bytes);
    } catch (MalformedDataException exception) {
      throw new MalformedDataException(file + ": " + exception.getMessage(), exception);
    }
  }
}
