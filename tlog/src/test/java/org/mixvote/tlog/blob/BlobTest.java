package org.mixvote.tlog.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.tlog.TestReplicas.IDENTITY;
import static org.mixvote.tlog.TestReplicas.KEYS;
import static org.mixvote.tlog.TestReplicas.OTHER_IDENTITY;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.tlog.ReplicaSignature;

class BlobTest {
  @Test
  void splitsRecordsAtChunkBoundaries() throws IOException {
    for (int recordCount : new int[] {0, 1, 16_383, 16_384, 16_385, 40_000}) {
      byte[] records = new byte[33 * recordCount];
      new Random(recordCount).nextBytes(records);
      Blob blob = MemoryBlob.of(33, records);
      BlobDescriptor descriptor =
          BlobDescriptor.fromCopy(blob.getReference(), blob.getDescriptor().toBytes());
      assertThat(descriptor.getChunkCount()).isEqualTo(Math.ceilDiv(recordCount, 16_384));
      assertThat(blob.readAllBytes()).isEqualTo(records);
    }
  }

  @Test
  void chunkWithTheListedHashButAnotherLengthDoesNotMatch() {
    byte[] chunk = new byte[66];
    assertThat(new BlobDescriptor(33, 2, List.of(Hash.compute(chunk))).matchesChunk(0, chunk))
        .isTrue();
    assertThat(new BlobDescriptor(33, 3, List.of(Hash.compute(chunk))).matchesChunk(0, chunk))
        .isFalse();
  }

  @Test
  void refusesHugeDimensionsWithoutAllocating() {
    byte[] bytes =
        ByteWriter.withLabel("mixvote/v1/blob")
            .writeUint32(16_384)
            .writeUint32(Integer.MAX_VALUE)
            .toBytes();
    assertThatThrownBy(() -> BlobDescriptor.fromBytes(bytes)).hasMessageContaining("do not fit");
  }

  @Test
  void acknowledgementsBindTheLogAndTheDimensions() {
    BlobReference reference = MemoryBlob.of(33, new byte[66]).getReference();
    Hash firstEntryHash = Hash.compute(new byte[1]);
    List<ReplicaSignature> signatures =
        IntStream.range(0, 5)
            .mapToObj(
                index ->
                    StoredBlob.acknowledge(
                        IDENTITY.logId(), firstEntryHash, reference, index, KEYS.get(index)))
            .toList();
    new StoredBlob(reference, signatures).verify(IDENTITY, firstEntryHash);
    String invalid = "blob.acknowledgements: invalid signature of replica 0";
    Hash otherEntryHash = Hash.compute(new byte[2]);
    assertThatThrownBy(() -> new StoredBlob(reference, signatures).verify(IDENTITY, otherEntryHash))
        .hasMessage(invalid);
    assertThatThrownBy(
            () -> new StoredBlob(reference, signatures).verify(OTHER_IDENTITY, firstEntryHash))
        .hasMessage(invalid);
    assertThatThrownBy(
            () ->
                new StoredBlob(new BlobReference(reference.id(), 66, 1), signatures)
                    .verify(IDENTITY, firstEntryHash))
        .hasMessage(invalid);
    assertThatThrownBy(
            () ->
                new StoredBlob(reference, signatures.subList(0, 4))
                    .verify(IDENTITY, firstEntryHash))
        .hasMessageContaining("expected at least 5");
  }
}
