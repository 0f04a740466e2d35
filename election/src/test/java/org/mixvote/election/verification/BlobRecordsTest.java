package org.mixvote.election.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.tlog.blob.Blob;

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
}
