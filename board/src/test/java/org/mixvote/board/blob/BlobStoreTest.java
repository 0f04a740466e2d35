package org.mixvote.board.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.testing.TestDisks;
import org.mixvote.common.Hash;
import org.mixvote.common.WriteMonitor;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.MemoryBlob;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.tlog.key.VerifyingKey;

class BlobStoreTest {
  private final MemoryBlob blob = MemoryBlob.of(33, new byte[33 * 40_000]);
  private final BlobDescriptor descriptor = blob.getDescriptor();
  @TempDir private Path directory;

  @Test
  void blobIsCompleteOnlyWithEveryChunk() throws IOException {
    BlobStore store = BlobStore.open(directory);
    store.writeDescriptor(descriptor);
    store.writeChunk(descriptor, 1, blob.readChunk(1));
    assertThatThrownBy(() -> store.writeChunk(descriptor, 0, blob.readChunk(2)))
        .hasMessageStartingWith("blob.chunk");
    assertThat(store.findMissingChunks(descriptor)).containsExactly(0, 2);
    assertThat(store.syncIfComplete(descriptor)).isFalse();
    store.writeBlob(blob);
    assertThat(BlobStore.open(directory).syncIfComplete(descriptor)).isTrue();
  }

  @Test
  void damagedFilesCountAsMissingUntilRewritten() throws IOException {
    BlobStore store = BlobStore.open(directory);
    store.writeBlob(blob);
    Path blobDirectory = directory.resolve(descriptor.getId().toHex());
    byte[] damaged = blob.readChunk(1).clone();
    damaged[77] = 1;
    Files.write(blobDirectory.resolve("1"), damaged);
    Files.write(blobDirectory.resolve("descriptor"), new byte[0]);
    assertThat(store.findChunk(descriptor, 1)).isEmpty();
    assertThat(store.findDescriptor(descriptor.getId())).isEmpty();
    assertThat(store.syncIfComplete(descriptor)).isFalse();
    store.writeBlob(blob);
    assertThat(store.findChunk(descriptor, 1)).contains(blob.readChunk(1));
  }

  @Test
  void unreadableFilesCountAsMissingUntilRewritten() throws IOException {
    BlobStore store = BlobStore.open(directory);
    store.writeBlob(blob);
    TestDisks.makeUnreadable(directory.resolve(descriptor.getId().toHex(), "1"));
    TestDisks.makeUnreadable(directory.resolve(descriptor.getId().toHex(), "descriptor"));

    assertThat(store.findMissingChunks(descriptor)).containsExactly(1);
    assertThat(store.findDescriptor(descriptor.getId())).isEmpty();
    assertThat(store.syncIfComplete(descriptor)).isFalse();

    store.writeBlob(blob);
    assertThat(store.findChunk(descriptor, 1)).contains(blob.readChunk(1));
  }

  @Test
  void fileSurvivesATransientReadError() throws IOException {
    BlobStore store = BlobStore.open(directory);
    store.writeBlob(blob);
    Path chunkFile = directory.resolve(descriptor.getId().toHex(), "1");
    Path target = Files.move(chunkFile, directory.resolve("target"));
    Files.createSymbolicLink(chunkFile, target);

    TestDisks.makeUnreadable(target);
    assertThat(store.findChunk(descriptor, 1)).isEmpty();
    Files.delete(target);
    Files.write(target, new byte[] {1});
    assertThat(store.findChunk(descriptor, 1)).isEmpty();
    assertThat(store.syncIfComplete(descriptor)).isFalse();

    Files.write(target, blob.readChunk(1));
    assertThat(store.findChunk(descriptor, 1)).contains(blob.readChunk(1));
    assertThat(store.syncIfComplete(descriptor)).isTrue();
  }

  @Test
  void verificationDistinguishesAnUnreadableFileFromAnAbsentOrDamagedOne() throws IOException {
    BlobStore store = BlobStore.open(directory);
    for (String name : List.of("descriptor", "1")) {
      store.writeBlob(blob);
      Path file = directory.resolve(descriptor.getId().toHex(), name);
      byte[] bytes = Files.readAllBytes(file);

      TestDisks.makeUnreadable(file);
      assertThatThrownBy(() -> store.verifyBlob(blob.getReference()))
          .isInstanceOf(IOException.class);
      Files.delete(file);
      assertThat(store.verifyBlob(blob.getReference())).isFalse();
      Files.write(file, new byte[] {1});
      assertThat(store.verifyBlob(blob.getReference())).isFalse();
      Files.write(file, bytes);
      assertThat(store.verifyBlob(blob.getReference())).isTrue();
    }
  }

  @Test
  void filesThatCannotBeOpenedAreRewritten() throws IOException {
    BlobStore.open(directory).writeBlob(blob);
    for (String name : List.of("descriptor", "1")) {
      Path file = directory.resolve(descriptor.getId().toHex(), name);
      Files.delete(file);
      Files.createSymbolicLink(file, file);
    }

    BlobStore store = BlobStore.open(directory);
    store.writeBlob(blob);

    assertThat(store.findDescriptor(descriptor.getId())).isPresent();
    assertThat(store.findMissingChunks(descriptor)).isEmpty();
  }

  @Test
  void openingDeletesIncompleteFiles() throws IOException {
    Path file =
        Files.createFile(Files.createDirectory(directory.resolve("ab")).resolve("0.1f.tmp"));
    BlobStore.open(directory);
    assertThat(file).doesNotExist();
  }

  @Test
  void quotaIsPerUploaderAndSurvivesARestart() throws IOException {
    VerifyingKey uploader = SigningKey.generate().getVerifyingKey();
    WriteMonitor writes = new WriteMonitor(System::nanoTime);
    assertThat(new UploadQuota(directory, writes).reserveBlob(uploader, descriptor.getId(), 1))
        .isTrue();
    UploadQuota quota = new UploadQuota(directory, writes);
    assertThat(quota.reserveBlob(uploader, descriptor.getId(), 1)).isTrue();
    assertThat(quota.reserveBlob(uploader, Hash.compute(), 1)).isFalse();
    assertThat(quota.reserveBlob(SigningKey.generate().getVerifyingKey(), Hash.compute(), 1))
        .isTrue();
  }
}
