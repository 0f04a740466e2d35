package org.mixvote.client.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.election.testing.MemoryTree;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.merkle.MerkleFrontier;
import org.mixvote.tlog.merkle.MerkleHash;

class VerifiedLogCacheTest {
  private static final TestElection ELECTION =
      new TestElection(1, 1, 1, builder -> builder.setMinimumBallotCount(1));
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
  void unwritableDirectoryOnlyLeavesTheCacheEmpty() throws IOException {
    Path regularFile = Files.createFile(directory.resolve("file"));

    resumeAndComplete(regularFile);

    assertThat(replayEntries(openCache(regularFile))).isEmpty();
  }

  /** Appends each entry that the cache lacks as one block, and returns those that it had. */
  private static List<String> resumeAndComplete(Path cacheDirectory) throws IOException {
    VerifiedLogCache cache = openCache(cacheDirectory);
    List<String> replayedEntries = replayEntries(cache);
    MemoryTree tree = new MemoryTree();
    MerkleFrontier frontier = new MerkleFrontier();
    for (String text : ENTRIES) {
      byte[] entry = text.getBytes(StandardCharsets.UTF_8);
      tree.append(MerkleHash.hashLeaf(entry));
      frontier.append(MerkleHash.hashLeaf(entry));
      if (!replayedEntries.contains(text)) {
        LogPosition end =
            new LogPosition(
                frontier.copy(), Optional.of(ELECTION.certifyTree(tree, IntStream.of(0))));
        cache.appendEntries(List.of(entry), end);
        cache.flushEntries(end);
      }
    }
    return replayedEntries;
  }

  private static List<String> replayEntries(VerifiedLogCache cache) throws IOException {
    List<String> texts = new ArrayList<>();
    cache.replayEntries(
        (entries, _) ->
            entries.forEach(entry -> texts.add(new String(entry, StandardCharsets.UTF_8))));
    return texts;
  }

  private static VerifiedLogCache openCache(Path cacheDirectory) {
    return new VerifiedLogCache(cacheDirectory, ELECTION.getManifest().getLogIdentity());
  }
}
