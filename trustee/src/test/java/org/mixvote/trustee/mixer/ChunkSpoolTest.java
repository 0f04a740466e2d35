package org.mixvote.trustee.mixer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.Directories;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.MemoryBlob;

class ChunkSpoolTest {
  private static final Blob FIRST = MemoryBlob.of(1, new byte[] {1});
  private static final Blob SECOND = MemoryBlob.of(1, new byte[] {2});

  @TempDir Path directory;

  @Test
  void returnsOnlyIntactChunks() throws IOException {
    ChunkSpool spool = new ChunkSpool(directory);
    storeBlob(spool, ofMixer(0), FIRST);
    assertThat(spool.findDescriptor(FIRST.getReference())).contains(FIRST.getDescriptor());
    assertThat(spool.findChunk(FIRST.getDescriptor(), 0)).contains(new byte[] {1});

    Files.write(Directories.listFiles(directory).getFirst(), new byte[] {3});

    assertThat(spool.findChunk(FIRST.getDescriptor(), 0)).isEmpty();
  }

  @Test
  void keepsOneBlobOfEachKindForAHolder() throws IOException {
    ChunkSpool spool = new ChunkSpool(directory);
    storeBlob(spool, ofMixer(0), FIRST);
    storeBlob(spool, ofMixer(0), SECOND);

    assertThat(spool.findDescriptor(FIRST.getReference())).isEmpty();
    assertThat(Directories.listFiles(directory)).hasSize(1);
  }

  @Test
  void deletesDispensableBlobsAndThoseOfAnEarlierProcess() throws IOException {
    storeBlob(new ChunkSpool(directory), ofMixer(2), FIRST);
    ChunkSpool spool = new ChunkSpool(directory);
    spool.startDeleting(FIRST.getReference()::equals);
    storeBlob(spool, ofMixer(0), FIRST);
    storeBlob(spool, ofMixer(1), SECOND);

    assertThat(spool.findChunk(SECOND.getDescriptor(), 0)).isPresent();
    assertThat(Directories.listFiles(directory)).hasSize(1);
  }

  @Test
  void unwritableDirectoryCostsOnlyTheChunks() throws IOException {
    ChunkSpool spool = new ChunkSpool(Files.createFile(directory.resolve("file")));
    storeBlob(spool, ofMixer(0), FIRST);

    assertThat(spool.findChunk(FIRST.getDescriptor(), 0)).isEmpty();
  }

  private static void storeBlob(ChunkSpool spool, TrusteeId holder, Blob blob) throws IOException {
    spool.createBlob(holder, blob.getDescriptor()).writeChunk(0, blob.readChunk(0));
  }
}
