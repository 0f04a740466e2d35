package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.mixvote.cli.key.SecretInput;
import org.mixvote.common.Directories;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.Role;
import org.mixvote.node.directory.NodeFile;
import org.mixvote.node.directory.NodeSettings;
import org.mixvote.node.directory.PinnedNode;
import org.mixvote.replica.Replica;
import org.mixvote.replica.ReplicaConfiguration;
import org.mixvote.replica.ReplicaDecorator;
import org.mixvote.transport.admission.TrustedProxies;

/**
 * A writable copy of the election in {@code fixtures/RELEASE}, with one directory for each party.
 */
record ReleaseFixture(Path root) {
  private static final Pattern CODE = Pattern.compile("\\w{4}(-\\w{4}){5}");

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
    return readSettings("replica-0", "voting-data").readManifest();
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

  Replica startReplica(int index, String directoryName, AddressBook addresses, Clock clock)
      throws IOException {
    NodeSettings settings = readSettings("replica-" + index, directoryName);
    ReplicaConfiguration configuration =
        new ReplicaConfiguration(
            settings.readManifest(),
            () -> addresses,
            SecretInput.readNodeKey(settings, Role.REPLICA),
            settings.files().get(NodeFile.ROLL),
            settings.dataDirectory(),
            Optional.empty(),
            Optional.empty(),
            TrustedProxies.NONE);
    return Replica.start(configuration, ReplicaDecorator.NONE, clock);
  }

  List<String> readCodes(String path) throws IOException {
    String text = Files.readString(Directories.listFileSizes(resolvePath(path)).firstKey());
    return CODE.matcher(text).results().map(MatchResult::group).distinct().toList();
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
