package org.mixvote.administration.registrar;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import org.mixvote.administration.draft.DraftFile;
import org.mixvote.administration.voters.Assignment;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.credential.RollPart;
import org.mixvote.crypto.credential.RollPartHeader;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.math.Point;

/** The content of a roll part's file. A part that was read leaves its keys on disk. */
record RollPartFile(Assignment assignment, RollPart part) {
  /** Verifies one file of each registrar, and returns them in index order. */
  static List<RollPartFile> readFiles(DraftFile draft, List<Path> files) throws IOException {
    int rollSize = draft.election().rollSize();
    long keysOffset = (long) rollSize * Assignment.TAG_BYTE_COUNT + RollPartHeader.BYTE_COUNT;
    return RegistrarFiles.ROLL_PARTS.readFiles(
        files,
        draft,
        keysOffset + (long) rollSize * Point.BYTE_COUNT,
        (file, offset, content) ->
            readContent(content, openKeys(file, offset + keysOffset, rollSize)));
  }

  void writeFile(Path file, DraftFile draft, KeyFile key) throws IOException {
    ByteWriter header = new ByteWriter();
    part.getHeader().encode(header);
    RegistrarFiles.ROLL_PARTS.writeFile(
        file,
        draft,
        key,
        output -> {
          assignment.writeTags(output);
          output.write(header.toBytes());
          for (IndexRange batch : IndexRange.splitIntoBatches(part.getSize())) {
            output.write(part.getKeys().readRecords(batch.from(), batch.size()));
          }
        });
  }

  private static RollPartFile readContent(InputStream content, RecordSource keys)
      throws IOException {
    int rollSize = keys.getRecordCount();
    Assignment assignment = Assignment.readTags(content, rollSize);
    RollPartHeader header =
        ByteReader.decodeFully(
            content.readNBytes(RollPartHeader.BYTE_COUNT), RollPartHeader::decode);
    if (header.keyCount() != rollSize) {
      throw new MalformedDataException(
          "declares %s keys, expected %s".formatted(header.keyCount(), rollSize));
    }
    MessageDigest digest = Hash.createDigest();
    for (IndexRange batch : IndexRange.splitIntoBatches(rollSize)) {
      digest.update(content.readNBytes(batch.size() * Point.BYTE_COUNT));
    }
    return new RollPartFile(
        assignment, new RollPart(header.possessionProof(), keys, Hash.fromBytes(digest.digest())));
  }

  private static RecordSource openKeys(Path file, long offset, int keyCount) {
    return RecordSource.of(
        Point.BYTE_COUNT,
        keyCount,
        range -> {
          byte[] keys = new byte[Math.multiplyExact(range.size(), Point.BYTE_COUNT)];
          try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
            input.seek(offset + (long) range.from() * Point.BYTE_COUNT);
            input.readFully(keys);
          } catch (IOException exception) {
            throw new UncheckedIOException(
                new IOException("cannot read %s: %s".formatted(file, exception), exception));
          }
          return keys;
        });
  }
}
