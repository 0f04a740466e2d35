package org.mixvote.administration.voters;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.function.IOConsumer;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.ProgressListener;

/**
 * Sorts rows on disk by a hash of their id, which gives one order for every order of a file. Rows
 * that repeat an id come last, because repeated headers could otherwise fill a sample.
 */
final class RowSorter implements Closeable {
  /** A longer row takes several records, which bounds the memory of a run. */
  private static final int CHUNK_LENGTH = 256;

  private static final int HASH_LENGTH = 8;

  /** The hashes of the cells and lines, the line number, and the chunk's offset. */
  private static final int KEY_LENGTH = HASH_LENGTH + Integer.BYTES + Long.BYTES + Integer.BYTES;

  private final VoterColumns columns;
  private final ExternalSorter chunks;
  private final ExternalSorter repeatedChunks;
  private final ByteArrayOutputStream partialRow = new ByteArrayOutputStream();
  private byte[] previousHash = {};

  RowSorter(VoterColumns columns, Path directory, ProgressListener progress) {
    this.columns = columns;
    chunks = new ExternalSorter(directory, "checking rows", progress);
    repeatedChunks = new ExternalSorter(directory);
  }

  /** Is equal for all spreadsheet forms of a valid id. */
  static Hash hashRow(VoterColumns columns, CsvReader.Row row) {
    return findIdHash(columns, row).orElseGet(() -> encodeCells(row).toHash());
  }

  /** Returns empty if the id of {@code row} is invalid. */
  static Optional<Hash> findIdHash(VoterColumns columns, CsvReader.Row row) {
    try {
      return Optional.of(
          hashId(VoterCells.parseId(columns.readCells(row, FieldName.of(VoterField.ID)))));
    } catch (MalformedDataException _) {
      return Optional.empty();
    }
  }

  static Hash hashId(String id) {
    return Hash.compute(Voter.foldId(id).getBytes(UTF_8));
  }

  void addRow(CsvReader.Row row) throws IOException {
    byte[] hash = Arrays.copyOf(hashRow(columns, row).toBytes(), HASH_LENGTH);
    byte[] encodedRow =
        encodeCells(row)
            .writeList(row.lines(), RowSorter::writeText)
            .writeUint64(row.firstLineNumber())
            .writeBoolean(row.isMisquoted())
            .toBytes();
    for (int offset = 0; offset < encodedRow.length; offset += CHUNK_LENGTH) {
      int endOffset = Math.min(encodedRow.length, offset + CHUNK_LENGTH);
      chunks.addRecord(
          new ByteWriter()
              .writeBytes(hash)
              .writeUint32(row.lines().hashCode() & Integer.MAX_VALUE)
              .writeUint64(row.firstLineNumber())
              .writeUint32(offset)
              .writeBoolean(endOffset == encodedRow.length)
              .writeBytes(Arrays.copyOfRange(encodedRow, offset, endOffset))
              .toBytes());
    }
  }

  /**
   * Passes each id's first row to {@code consumer} in order. Call it once, after the last addition.
   */
  void drainRows(IOConsumer<CsvReader.Row> consumer) throws IOException {
    chunks.drainRecords(
        record -> {
          if (Arrays.equals(Arrays.copyOf(record, HASH_LENGTH), previousHash)) {
            repeatedChunks.addRecord(record);
          } else {
            readChunk(record, consumer);
          }
        });
  }

  /** Passes the other rows to {@code consumer}. Call it once, after {@link #drainRows}. */
  void drainRepeatedRows(IOConsumer<CsvReader.Row> consumer) throws IOException {
    repeatedChunks.drainRecords(record -> readChunk(record, consumer));
  }

  @Override
  public void close() throws IOException {
    try (repeatedChunks) {
      chunks.close();
    }
  }

  private void readChunk(byte[] record, IOConsumer<CsvReader.Row> consumer) throws IOException {
    ByteReader reader = new ByteReader(record);
    reader.readBytes(KEY_LENGTH);
    boolean isLastChunk = reader.readBoolean();
    partialRow.writeBytes(reader.readBytes(reader.getRemainingByteCount()));
    if (isLastChunk) {
      consumer.accept(ByteReader.decodeFully(partialRow.toByteArray(), RowSorter::readRow));
      partialRow.reset();
      previousHash = Arrays.copyOf(record, HASH_LENGTH);
    }
  }

  private static ByteWriter encodeCells(CsvReader.Row row) {
    return new ByteWriter().writeList(row.cells(), RowSorter::writeText);
  }

  private static CsvReader.Row readRow(ByteReader reader) {
    List<String> cells = reader.readList(Integer.MAX_VALUE, RowSorter::readText);
    List<String> lines = reader.readList(Integer.MAX_VALUE, RowSorter::readText);
    return new CsvReader.Row(reader.readUint64(), lines, cells, reader.readBoolean());
  }

  private static void writeText(ByteWriter writer, String text) {
    writer.writeSizedBytes(text.getBytes(UTF_8));
  }

  private static String readText(ByteReader reader) {
    return new String(reader.readSizedBytes(Integer.MAX_VALUE), UTF_8);
  }
}
