package org.mixvote.election.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.bayergroth.ProofDimensions;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Point;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;

class BlobRecordsTest {
  private static final int RECORD_SIZE = 130;

  @Test
  void contentHashIsTheBlobId() {
    Blob blob = BlobRecords.toBlob(RecordSource.wrap(RECORD_SIZE, new byte[RECORD_SIZE]));

    assertThat(BlobRecords.open(_ -> blob, blob.getReference()).computeContentHash())
        .isEqualTo(blob.getReference().id());
  }

  /** A chunk holds 4096 of these records. */
  @ParameterizedTest
  @CsvSource({"0, 9000", "4095, 2", "4096, 4096", "100, 8500", "8999, 1", "9000, 0"})
  void readsRangeAcrossChunks(int firstIndex, int count) {
    byte[] records = new byte[9000 * RECORD_SIZE];
    new Random(1).nextBytes(records);
    Blob blob = BlobRecords.toBlob(RecordSource.wrap(RECORD_SIZE, records));

    int offset = firstIndex * RECORD_SIZE;
    assertThat(BlobRecords.open(_ -> blob, blob.getReference()).readRecords(firstIndex, count))
        .isEqualTo(Arrays.copyOfRange(records, offset, offset + count * RECORD_SIZE));
  }

  @Test
  void listAndProofsOfTheLargestElectionAreAddressable() {
    int ballotCount = ProofDimensions.MAXIMUM_BALLOT_COUNT;
    requireReadableEnd(Point.BYTE_COUNT, RecordLayout.CIPHERTEXT_LIST.getRecordCount(ballotCount));
    for (int roundLimit = 0; roundLimit <= ProofDimensions.MAXIMUM_ROUND_LIMIT; roundLimit++) {
      requireReadableEnd(
          ProofDimensions.RECORD_SIZE,
          ProofDimensions.derive(ballotCount, roundLimit).getRecordCount());
    }
  }

  /**
   * Reads across the last chunk boundary of a blob in which each chunk is filled with its index.
   */
  private static void requireReadableEnd(int recordSize, int recordCount) {
    int chunkCount = BlobDescriptor.countChunks(recordSize, recordCount);
    byte[] descriptorBytes =
        ByteWriter.withLabel("mixvote/v1/blob")
            .writeUint32(recordSize)
            .writeUint32(recordCount)
            .writeBytes(new byte[chunkCount * Hash.BYTE_COUNT])
            .toBytes();
    BlobDescriptor descriptor = BlobDescriptor.fromBytes(descriptorBytes);
    Blob blob =
        new Blob() {
          @Override
          public BlobDescriptor getDescriptor() {
            return descriptor;
          }

          @Override
          public byte[] readChunk(int chunkIndex) {
            byte[] chunk = new byte[descriptor.getChunkByteCount(chunkIndex)];
            Arrays.fill(chunk, (byte) chunkIndex);
            return chunk;
          }
        };

    byte[] records =
        BlobRecords.open(blob)
            .readRecords((chunkCount - 1) * descriptor.getRecordsPerChunk() - 1, 2);

    assertThat(descriptorBytes).hasSizeLessThan(BlobDescriptor.MAXIMUM_BYTE_COUNT);
    assertThat(descriptor.getReference().getByteCount()).isEqualTo((long) recordSize * recordCount);
    assertThat(records).startsWith((byte) (chunkCount - 2)).endsWith((byte) (chunkCount - 1));
  }
}
