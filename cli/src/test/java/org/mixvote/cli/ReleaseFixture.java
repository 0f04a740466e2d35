package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.node.directory.NodeFile;
import org.mixvote.node.directory.NodeSettings;
import org.mixvote.node.directory.PinnedNode;

/**
 * A writable copy of the election in {@code fixtures/RELEASE}, with one directory for each party.
 */
record ReleaseFixture(Path root) {
  static ReleaseFixture extractRelease(String release, Path root)
      throws IOException, InterruptedException {
    String archive = Path.of("../fixtures", release, "election.tar.gz").toString();
    Process tar =
        new ProcessBuilder("tar", "--no-same-owner", "-xzf", archive, "-C", root.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    assertThat(tar.waitFor()).as("exit status of tar on %s", archive).isZero();
    return new ReleaseFixture(root);
  }

  Path resolvePath(String path) {
    return root.resolve(path);
  }

  Manifest readManifest() throws IOException {
    return readSettings("replica-0", "data").readManifest();
  }

  /** Returns a node's pinned settings, with absolute paths replaced by the copy's. */
  NodeSettings readSettings(String party, String directoryName) throws IOException {
    Path dataDirectory = resolvePath(party + "/" + directoryName);
    Map<NodeFile, Path> files = new EnumMap<>(NodeFile.class);
    files.put(NodeFile.KEY, resolvePath(party + "/secret.key"));
    Path passphraseFile = resolvePath(party + "/passphrase");
    if (Files.exists(passphraseFile)) {
      files.put(NodeFile.PASSPHRASE, passphraseFile);
    }
    return PinnedNode.read(dataDirectory).toSettings(dataDirectory, files);
  }

  /** Runs {@code command}, in which a word that starts with "./" is a path in the copy. */
  CommandResult runCommand(String command) {
    Object[] words =
        Arrays.stream(command.split(" ", -1))
            .map(word -> word.startsWith("./") ? resolvePath(word.substring(2)).toString() : word)
            .toArray();
    return CommandResult.runCommand("? ".repeat(words.length).strip(), words);
  }
}
