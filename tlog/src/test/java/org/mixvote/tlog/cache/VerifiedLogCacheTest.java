package org.mixvote.tlog.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.Hash;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.Checkpoint;
import org.mixvote.tlog.merkle.MerkleFrontier;
import org.mixvote.tlog.merkle.MerkleHash;

class VerifiedLogCacheTest {
  private static final Hash LOG_ID = Hash.compute();
  private static final List<String> ENTRIES = List.of("first", "second", "third");

  @TempDir private Path directory;

  @Test
  void anyDamagedByteOrTruncationEndsTheReplayBeforeItsBlock() throws IOException {
    resumeAndComplete(directory);
    Path file = directory.resolve("1.entries");
    byte[] intact = Files.readAllBytes(file);

    for (int index = 0; index < intact.length; index++) {
      byte[] damaged = intact.clone();
      damaged[index] = (byte) ~damaged[index];
      for (byte[] content : List.of(damaged, Arrays.copyOf(intact, index))) {
        Files.write(file, content);
        assertThat(replayEntries(openCache(directory)))
            .as("byte %s", index)
            .containsExactly("first");
      }
    }
  }

  @Test
  void appendingRepairsAMisplacedBlock() throws IOException {
    assertThat(resumeAndComplete(directory)).isEmpty();
    Files.write(directory.resolve("1.entries"), Files.readAllBytes(directory.resolve("2.entries")));

    assertThat(resumeAndComplete(directory)).containsExactly("first");
    assertThat(resumeAndComplete(directory)).isEqualTo(ENTRIES);
  }

  @Test
  void appendingDeletesTheSurplusFilesOfFormat1() throws IOException {
    for (int index = 0; index < 10; index++) {
      Files.write(directory.resolve(index + ".entries"), new byte[] {1});
    }

    assertThat(resumeAndComplete(directory)).isEmpty();

    assertThat(directory.toFile().list())
        .containsExactlyInAnyOrder("0.entries", "1.entries", "2.entries");
    assertThat(resumeAndComplete(directory)).isEqualTo(ENTRIES);
  }

  @Test
  void cacheOfAnotherLogIsNotReplayed() throws IOException {
    resumeAndComplete(directory);

    assertThat(replayEntries(new VerifiedLogCache(directory, Hash.compute(new byte[1])))).isEmpty();
  }

  @Test
  void refusedSegmentEndsTheReplayAtItsStart() throws IOException {
    resumeAndComplete(directory);

    LogPosition end =
        openCache(directory).replaySegments(segment -> segment.end().frontier().getSize() != 2);

    assertThat(end.frontier().getSize()).isOne();
    assertThat(end.checkpoint().orElseThrow().getRoot()).isEqualTo(end.frontier().computeRoot());
  }

  @Test
  void unwritableDirectoryOnlyLeavesTheCacheEmpty() throws IOException {
    Path regularFile = Files.createFile(directory.resolve("file"));

    resumeAndComplete(regularFile);

    assertThat(replayEntries(openCache(regularFile))).isEmpty();
  }

  /** Appends each entry that the cache lacks as one block, and returns those that it had. */
  private static List<String> resumeAndComplete(Path cacheDirectory) throws IOException {
    VerifiedLogCache cache = openCache(cacheDirectory);
    List<String> replayedEntries = replayEntries(cache);
    MerkleFrontier frontier = new MerkleFrontier();
    for (String text : ENTRIES) {
      byte[] entry = text.getBytes(StandardCharsets.UTF_8);
      frontier.append(MerkleHash.hashLeaf(entry));
      if (!replayedEntries.contains(text)) {
        Checkpoint head = new Checkpoint(LOG_ID, frontier.getSize(), frontier.computeRoot());
        LogPosition end =
            new LogPosition(frontier.copy(), Optional.of(new CertifiedCheckpoint(head, List.of())));
        cache.appendEntries(List.of(EntrySummary.of(MerkleHash.hashLeaf(entry), entry)), end);
        cache.flushEntries(end);
      }
    }
    return replayedEntries;
  }

  private static List<String> replayEntries(VerifiedLogCache cache) throws IOException {
    List<String> texts = new ArrayList<>();
    cache.replaySegments(
        segment -> {
          segment.batches().stream()
              .flatMap(List::stream)
              .forEach(
                  summary -> texts.add(new String(summary.copyBody(), StandardCharsets.UTF_8)));
          return true;
        });
    return texts;
  }

  private static VerifiedLogCache openCache(Path cacheDirectory) {
    return new VerifiedLogCache(cacheDirectory, LOG_ID);
  }
}
