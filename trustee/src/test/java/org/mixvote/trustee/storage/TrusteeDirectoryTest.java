package org.mixvote.trustee.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.TrusteeId;

class TrusteeDirectoryTest {
  private static final Hash ELECTION_ID = Hash.compute(new byte[] {0});
  private static final Hash FIRST_HASH = Hash.compute(new byte[] {1});
  private static final Hash SECOND_HASH = Hash.compute(new byte[] {2});
  private static final TrusteeId TRUSTEE = TrusteeId.ofMixer(0);

  @TempDir Path path;

  @Test
  void generationAndInputStayBoundAcrossRestarts() throws IOException {
    try (TrusteeDirectory directory = openDirectory()) {
      directory.bindGeneration(0, FIRST_HASH);
    }
    try (TrusteeDirectory directory = openDirectory()) {
      assertThatThrownBy(() -> directory.bindGeneration(0, SECOND_HASH))
          .hasMessageStartingWith("trustee.generation");
      assertThatThrownBy(() -> directory.bindGeneration(1, FIRST_HASH))
          .hasMessageStartingWith("trustee.generation");
      directory.bindGeneration(1, SECOND_HASH);
      directory.bindGeneration(0, FIRST_HASH);
    }
  }

  @Test
  void secondListIsRefusedAfterRestart() throws IOException {
    try (TrusteeDirectory directory = openDirectory()) {
      directory.bindDecryptedList(FIRST_HASH);
    }
    try (TrusteeDirectory directory = openDirectory()) {
      assertThatThrownBy(() -> directory.bindDecryptedList(SECOND_HASH))
          .hasMessageStartingWith("trustee.second_list");
      directory.bindDecryptedList(FIRST_HASH);
    }
  }

  @Test
  void directoryIsLockedAndBoundToItsElectionAndTrustee() throws IOException {
    try (TrusteeDirectory _ = openDirectory()) {
      assertThatThrownBy(this::openDirectory).hasMessageContaining("is in use");
    }
    assertThatThrownBy(() -> TrusteeDirectory.open(path, FIRST_HASH, TRUSTEE))
        .hasMessageContaining("belongs to mixer 0 of election " + ELECTION_ID);
    assertThatThrownBy(() -> TrusteeDirectory.open(path, ELECTION_ID, TrusteeId.ofReplica(0)))
        .hasMessageContaining("expected replica 0");
    openDirectory().close();
  }

  @Test
  void damagedRecordIsRebuiltButAnotherFormatVersionIsRefused() throws IOException {
    openDirectory().close();
    Path file = path.resolve("generations");
    byte[] original = Files.readAllBytes(file);
    byte[] content = Arrays.copyOf(original, original.length - Hash.BYTE_COUNT);
    Files.write(file, content);
    openDirectory().close();
    assertThat(file).hasBinaryContent(original);

    content[0] = 2;
    Files.write(
        file, new ByteWriter().writeBytes(content).writeHash(Hash.compute(content)).toBytes());
    assertThatThrownBy(this::openDirectory).hasMessageContaining("format version 2, expected 1");
  }

  @Test
  void unreadableRecordIsRebuilt() throws IOException {
    openDirectory().close();
    Path file = path.resolve("generations");
    byte[] original = Files.readAllBytes(file);
    Files.delete(file);
    // A directory opens, but fails every read.
    Files.createSymbolicLink(file, path);

    openDirectory().close();

    assertThat(file).hasBinaryContent(original);
  }

  private TrusteeDirectory openDirectory() throws IOException {
    return TrusteeDirectory.open(path, ELECTION_ID, TRUSTEE);
  }
}
