package org.mixvote.client.board;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.audit.source.BlobSequence;
import org.mixvote.audit.source.BlobSequence.Member;
import org.mixvote.audit.source.BoardCopy;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.blob.MemoryBlob;

class BlobSequenceTest {
  /** A chunk has 128 of these records. */
  private static final int RECORD_SIZE = 4_097;

  private final Map<String, byte[]> files = new HashMap<>();
  private final Queue<String> requestedPaths = new ConcurrentLinkedQueue<>();
  private final BoardSource source = BoardSource.fromCopies(List.of(new MemoryCopy()));

  @ParameterizedTest
  @ValueSource(ints = {1, 64, 100, 384, 450})
  void segmentsOfAListReadEachChunkOnce(int ciphertextCount) throws IOException {
    MemoryBlob proof = addBlob(301);
    MemoryBlob list = addBlob(2 * ciphertextCount);

    try (BlobSequence sequence =
        new BlobSequence(
            source,
            List.of(
                Member.ofRecords(proof.getReference()),
                Member.ofCiphertextList(list.getReference())))) {
      assertThat(sequence.openBlob(proof.getReference()).readAllBytes())
          .isEqualTo(proof.readAllBytes());
      RecordSource records = BlobRecords.open(sequence, list.getReference());
      for (IndexRange segment : IndexRange.split(ciphertextCount, 110)) {
        for (int firstIndex : List.of(segment.from(), ciphertextCount + segment.from())) {
          assertThat(records.readRecords(firstIndex, segment.size()))
              .isEqualTo(BlobRecords.open(list).readRecords(firstIndex, segment.size()));
        }
      }
    }

    assertThat(requestedPaths).containsExactlyInAnyOrderElementsOf(files.keySet());
  }

  @Test
  void chunkThatChangesAfterItsFirstReadIsAReadFailure() throws IOException {
    MemoryBlob blob = addBlob(500);
    Member member = Member.ofRecords(blob.getReference());

    try (BlobSequence sequence = new BlobSequence(source, List.of(member, member))) {
      RecordSource first = BlobRecords.open(sequence, blob.getReference());
      assertThat(first.readRecords(0, 500)).isEqualTo(blob.readAllBytes());
      String path = BoardPaths.getChunkPath(blob.getReference().id(), 1);
      files.put(path, new byte[blob.readChunk(1).length]);

      for (RecordSource records : List.of(first, BlobRecords.open(sequence, blob.getReference()))) {
        assertThatThrownBy(() -> records.readRecords(128, 1))
            .isInstanceOf(UncheckedIOException.class)
            .hasMessageContaining(path + ": the chunk does not match");
      }
    }
  }

  private MemoryBlob addBlob(int recordCount) {
    byte[] records = new byte[recordCount * RECORD_SIZE];
    new SplittableRandom(recordCount).nextBytes(records);
    MemoryBlob blob = MemoryBlob.of(RECORD_SIZE, records);
    files.put(
        BoardPaths.getDescriptorPath(blob.getReference().id()), blob.getDescriptor().toBytes());
    for (int index = 0; index < blob.getDescriptor().getChunkCount(); index++) {
      files.put(BoardPaths.getChunkPath(blob.getReference().id(), index), blob.readChunk(index));
    }
    return blob;
  }

  private final class MemoryCopy implements BoardCopy {
    @Override
    public String getLocation(String path) {
      return path;
    }

    @Override
    public byte[] readBytes(String path, int maximumByteCount) {
      requestedPaths.add(path);
      return files.getOrDefault(path, new byte[0]);
    }
  }
}
