package org.mixvote.client.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.testing.TestElection;

class RollCacheTest {
  private final TestElection election = new TestElection(1, 1, 10);

  @Test
  void damagedOrTruncatedRollIsAbsentUntilItIsStoredAgain(@TempDir Path directory)
      throws IOException {
    RollCache cache = new RollCache(directory.resolve("log"));
    assertThat(cache.findRoll(election.getManifest())).isEmpty();
    cache.storeRoll(election.getRoll());
    Path file = directory.resolve("log/roll.bin");
    byte[] altered = Files.readAllBytes(file);
    altered[altered.length - 1] ^= 1;

    for (byte[] content : List.of(altered, Arrays.copyOf(altered, 40), new byte[0])) {
      Files.write(file, content);
      assertThat(cache.findRoll(election.getManifest())).isEmpty();
      cache.storeRoll(election.getRoll());
      assertThat(cache.findRoll(election.getManifest()).map(Roll::getReference))
          .contains(election.getManifest().getRollReference());
    }
  }
}
