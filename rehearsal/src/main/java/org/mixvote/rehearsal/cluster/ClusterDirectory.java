package org.mixvote.rehearsal.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.mixvote.common.Directories;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.rehearsal.setup.RehearsalElection;

/** The data directory of a rehearsal: public files at the top, and one directory for each node. */
public record ClusterDirectory(Path root) {
  /** Creates {@code root} if needed. It must be empty, so that nothing is overwritten. */
  public static ClusterDirectory create(Path root) throws IOException {
    Files.createDirectories(root);
    if (!Directories.isEmptyDirectory(root)) {
      throw new IOException("the data directory " + root + " is not empty; name a new one");
    }
    return new ClusterDirectory(root.toAbsolutePath());
  }

  /** Writes every file that the nodes need; each node gets its own view of the addresses. */
  public void writeElection(
      RehearsalElection election,
      AddressBook clientAddresses,
      Function<TrusteeId, AddressBook> nodeAddresses)
      throws IOException {
    election.manifest().write(getManifestFile());
    election.roll().write(getRollFile());
    clientAddresses.write(getAddressesFile());
    for (TrusteeId node : election.manifest().getTrustees()) {
      Files.createDirectories(getNodeDirectory(node));
      election.getKey(node).write(getKeyFile(node));
      nodeAddresses.apply(node).write(getAddressesFile(node));
    }
  }

  public Path getManifestFile() {
    return root.resolve("manifest.json");
  }

  /** If this file exists, the replicas serve it. */
  public Path getVotingPageFile() {
    return root.resolve("index.html");
  }

  public Path getRollFile() {
    return root.resolve("roll.bin");
  }

  public Path getArchiveDirectory() {
    return root.resolve("archive");
  }

  public Path getHistoryFile() {
    return root.resolve("history.jsonl");
  }

  public Path getAddressesFile() {
    return root.resolve("addresses.json");
  }

  public Path getAddressesFile(TrusteeId node) {
    return getNodeDirectory(node).resolve("addresses.json");
  }

  public Path getNodeDirectory(TrusteeId node) {
    return root.resolve(node.role() + "-" + node.index());
  }

  public Path getKeyFile(TrusteeId node) {
    return getNodeDirectory(node).resolve("key.json");
  }

  public Path getDataDirectory(TrusteeId node) {
    return getNodeDirectory(node).resolve("data");
  }

  public Path getLogFile(TrusteeId node) {
    return getNodeDirectory(node).resolve("node.log");
  }

  public Path getPidFile(TrusteeId node) {
    return getNodeDirectory(node).resolve("pid");
  }
}
