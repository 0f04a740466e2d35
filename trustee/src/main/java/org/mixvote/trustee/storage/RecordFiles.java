package org.mixvote.trustee.storage;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.common.WriteMonitor;
import org.mixvote.election.participant.TrusteeId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Small files that carry a format version, the election id, the trustee and a checksum. */
final class RecordFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordFiles.class);
  private static final int FORMAT_VERSION = 1;

  private final Path directory;
  private final Hash electionId;
  private final TrusteeId trustee;
  private final WriteMonitor writeMonitor = new WriteMonitor(System::nanoTime);

  RecordFiles(Path directory, Hash electionId, TrusteeId trustee) {
    this.directory = directory;
    this.electionId = electionId;
    this.trustee = trustee;
  }

  /** Replaces the file {@code name} atomically, and returns after fsync. */
  void writeRecord(String name, Consumer<ByteWriter> encoder) throws IOException {
    ByteWriter writer = new ByteWriter().writeUint8(FORMAT_VERSION).writeHash(electionId);
    trustee.encode(writer);
    encoder.accept(writer);
    byte[] bytes = writer.writeHash(writer.toHash()).toBytes();
    writeMonitor.runWrite(() -> DurableFiles.writeFile(directory.resolve(name), bytes));
  }

  Optional<IOException> findWriteFailure() {
    return writeMonitor.findFailure();
  }

  /** Reads the file {@code name}. A damaged file counts as absent, as on an empty disk. */
  <T> Optional<T> readRecord(String name, Function<ByteReader, T> decoder) throws IOException {
    Path file = directory.resolve(name);
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(file);
    } catch (FileSystemException | ClosedChannelException exception) {
      // A lack of permission or descriptors, or an interrupt, is no damage.
      throw exception;
    } catch (IOException failure) {
      LOGGER.warn(
          "{} cannot be read ({}); its content is derived from the board again",
          file,
          failure.getMessage());
      return Optional.empty();
    }
    byte[] content = Arrays.copyOf(bytes, Math.max(0, bytes.length - Hash.BYTE_COUNT));
    byte[] checksum = Arrays.copyOfRange(bytes, content.length, bytes.length);
    if (!Arrays.equals(Hash.compute(content).toBytes(), checksum)) {
      LOGGER.warn("{} fails its checksum; its content is derived from the board again", file);
      return Optional.empty();
    }
    return Optional.of(
        ByteReader.decodeFully(
            content,
            reader -> {
              verifyHeader(file, reader);
              return decoder.apply(reader);
            }));
  }

  private void verifyHeader(Path file, ByteReader reader) {
    int formatVersion = reader.readUint8();
    if (formatVersion != FORMAT_VERSION) {
      throw new MalformedDataException(
          "%s has format version %s, expected %s".formatted(file, formatVersion, FORMAT_VERSION));
    }
    Hash storedElectionId = reader.readHash();
    TrusteeId storedTrustee = TrusteeId.decode(reader);
    if (!storedElectionId.equals(electionId) || !storedTrustee.equals(trustee)) {
      throw new VerificationException(
          "trustee.directory",
          "%s belongs to %s of election %s, expected %s of election %s"
              .formatted(file, storedTrustee, storedElectionId, trustee, electionId));
    }
  }
}
