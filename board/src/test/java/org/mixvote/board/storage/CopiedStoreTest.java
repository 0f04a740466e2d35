package org.mixvote.board.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.board.Board;
import org.mixvote.board.testing.ReplicaKeys;
import org.mixvote.common.Directories;
import org.mixvote.tlog.LogIdentity;

class CopiedStoreTest {
  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "false, true"})
  void adoptedOrMovedCopyIsSynced(boolean isAdopted, boolean isLinked, @TempDir Path directory)
      throws IOException {
    LogIdentity identity = new ReplicaKeys(4, "log").getIdentity();
    Path copy = directory.resolve("copy");
    Path database = BoardDirectory.getDatabasePath(copy);
    Board.initialize(directory.resolve("original"), identity, 0);
    Directories.copyDirectory(directory.resolve("original"), copy);
    List<Path> copiedFiles = Directories.listFiles(database);
    Files.createSymbolicLink(database.resolve(".#LOG"), directory.resolve("missing"));
    if (isLinked) {
      Files.createSymbolicLink(database, Files.move(database, directory.resolve("volume")));
    }
    Path recordingFile = directory.resolve("syncs.jfr");

    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      if (isAdopted) {
        Board.adoptCopy(copy, identity, 1);
      } else {
        RocksBoardStore.open(copy, new StoreOwner(identity.logId(), 0)).close();
      }
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .map(event -> Path.of(event.getString("path")))
        .containsAll(copiedFiles)
        .contains(database, copy, directory);
  }
}
