package org.mixvote.trustee.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.MemoryBlob;

class ReceivedChunksTest {
  private static final byte[] CHUNK = {1, 2, 3};

  private final Map<Integer, byte[]> storedChunks = new HashMap<>();
  private final List<Runnable> releases = new ArrayList<>();
  private final CompletableFuture<byte[]> download = new CompletableFuture<>();
  private final RelayStorage storage =
      new RelayStorage() {
        @Override
        public ChunkWriter createBlob(TrusteeId holder, BlobDescriptor descriptor) {
          throw new UnsupportedOperationException();
        }

        @Override
        public Optional<byte[]> findChunk(BlobDescriptor descriptor, int chunkIndex) {
          return Optional.ofNullable(storedChunks.get(chunkIndex));
        }
      };
  private final ReceivedChunks chunks =
      new ReceivedChunks(
          MemoryBlob.of(1, CHUNK).getDescriptor(), List.of(download), storage, Runnable::run);

  @Test
  void storedChunkIsReadFromMemoryUntilItsReleaseAndThenFromTheStorage() {
    CompletableFuture<?> stored =
        chunks.storeChunks(
            (index, chunk) -> storedChunks.put(index, chunk.clone()) == null,
            Runnable::run,
            releases::add);
    assertThat(stored).isNotDone();
    assertThat(chunks.watchChunk(0)).isNotDone();

    download.complete(CHUNK);
    assertThat(stored).isCompleted();
    assertThat(chunks.readChunk(0).join()).isSameAs(CHUNK);

    releases.forEach(Runnable::run);
    assertThat(chunks.readChunk(0).join()).isSameAs(storedChunks.get(0));

    storedChunks.clear();
    assertThat(chunks.watchChunk(0)).isCompleted();
    assertThatThrownBy(chunks.readChunk(0)::join).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void chunkThatTheStorageDoesNotKeepStaysInMemory() {
    download.complete(CHUNK);

    assertThat(chunks.storeChunks((_, _) -> false, Runnable::run, Runnable::run)).isCompleted();
    assertThat(chunks.readChunk(0).join()).isSameAs(CHUNK);
  }
}
