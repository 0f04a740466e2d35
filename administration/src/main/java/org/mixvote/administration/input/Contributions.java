package org.mixvote.administration.input;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.function.IOFunction;
import org.mixvote.common.ByteReader;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.participant.Identity;

/** Collects at most one file from each member of a role, and names those who are missing. */
public final class Contributions<T> {
  private static final int MAXIMUM_SIGNATURE_FILE_BYTE_COUNT = 4096;

  private final String kind;
  private final List<Identity> signers;
  private final SortedMap<Integer, T> contents = new TreeMap<>();

  public Contributions(String kind, List<Identity> signers) {
    this.kind = kind;
    this.signers = signers;
  }

  public Identity getSigner(int index) {
    return signers.get(index);
  }

  /** Checks a file's label and the hash of its subject, and returns the index that follows them. */
  public int readHeader(ByteReader reader, byte[] label, Hash subjectHash, String subjectName) {
    if (!Arrays.equals(
        label, reader.readBytes(Math.min(label.length, reader.getRemainingByteCount())))) {
      throw new MalformedDataException(
          "is not a %s file of format version 1 for a %s".formatted(kind, subjectName));
    }
    if (!reader.readHash().equals(subjectHash)) {
      throw new MalformedDataException("was made for another " + subjectName);
    }
    int index = reader.readUint16();
    Constraints.requireRange("the signer's index", index, 0, signers.size() - 1L);
    return index;
  }

  /** Like {@link #readFile}, for files of one signature, which {@code decoder} must read fully. */
  public void readSignatureFiles(
      List<Path> files, Function<ByteReader, Map.Entry<Integer, T>> decoder) throws IOException {
    for (Path file : files) {
      readFile(
          file, MAXIMUM_SIGNATURE_FILE_BYTE_COUNT, bytes -> ByteReader.decodeFully(bytes, decoder));
    }
  }

  /** Adds a file; {@code decoder} verifies it, and returns its signer's index and its content. */
  public void readFile(
      Path file, int maximumByteCount, Function<byte[], Map.Entry<Integer, T>> decoder)
      throws IOException {
    streamFile(
        file,
        input -> {
          byte[] bytes = input.readNBytes(maximumByteCount + 1);
          if (bytes.length > maximumByteCount) {
            throw new MalformedDataException("larger than " + maximumByteCount + " bytes");
          }
          return decoder.apply(bytes);
        });
  }

  /** Like {@link #readFile}, for a file that may not fit in an array. */
  public void streamFile(Path file, IOFunction<InputStream, Map.Entry<Integer, T>> decoder)
      throws IOException {
    if (Files.isDirectory(file)) {
      throw new FileSystemException(file.toString(), null, "is a directory, expected a file");
    }
    Map.Entry<Integer, T> entry;
    try (InputStream input = Files.newInputStream(file)) {
      entry = decoder.apply(input);
    } catch (MalformedDataException | VerificationException exception) {
      throw new MalformedDataException(file + ": " + exception.getMessage(), exception);
    }
    if (contents.put(entry.getKey(), entry.getValue()) != null) {
      throw new MalformedDataException(
          "%s: is a second %s file of %s".formatted(file, kind, describeSigner(entry.getKey())));
    }
  }

  /** Returns every member's content, in index order. */
  public List<T> requireAll() {
    return requireAtLeast(signers.size());
  }

  /** Returns the contents, in index order. */
  public List<T> requireAtLeast(int minimumCount) {
    if (contents.size() < minimumCount) {
      String missingSigners =
          IntStream.range(0, signers.size())
              .filter(index -> !contents.containsKey(index))
              .mapToObj(this::describeSigner)
              .collect(Collectors.joining(", "));
      throw new MalformedDataException(
          "%s file count is %s, expected %s; there is none from %s"
              .formatted(kind, contents.size(), minimumCount, missingSigners));
    }
    return List.copyOf(contents.values());
  }

  private String describeSigner(int index) {
    return "%s %s (%s)".formatted(signers.get(index).role(), index, signers.get(index).name());
  }
}
