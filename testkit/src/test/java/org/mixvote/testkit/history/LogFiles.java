package org.mixvote.testkit.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.mixvote.election.testing.TestElection;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Bytes;
import org.mixvote.tlog.blob.Blob;

/**
 * Writes a log of fewer than 256 entries into {@code directory}, as far as the checker reads it.
 */
record LogFiles(Path directory) {
  List<String> findViolations(TestElection election, List<byte[]> log, byte[] lastEntry)
      throws IOException {
    Archive archive =
        writeArchive(election, Stream.concat(log.stream(), Stream.of(lastEntry)).toList());
    Violations violations = new Violations();
    new EntryChecker(archive, new ElectionModel(archive, violations), violations).checkEntries();
    return violations.toList().stream().map(Violation::check).toList();
  }

  Archive writeArchive(TestElection election, List<byte[]> log) throws IOException {
    writeFile("manifest.json", election.getManifest().toBytes());
    writeFile("checkpoint", ("\n" + log.size()).getBytes(UTF_8));
    writeFile(
        "tile/entries/000.p/" + log.size(),
        log.stream()
            .map(entry -> Bytes.concatenate(Bytes.encodeShort(entry.length), entry))
            .toArray(byte[][]::new));
    Blob roll = election.getRoll().toBlob();
    writeFile(
        "blob/" + roll.getReference().id().toHex() + "/descriptor", roll.getDescriptor().toBytes());
    writeFile("blob/" + roll.getReference().id().toHex() + "/0", roll.readChunk(0));
    return new Archive(directory);
  }

  void writeFile(String name, byte[]... parts) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    Files.write(directory.resolve(name), Bytes.concatenate(parts));
  }
}
