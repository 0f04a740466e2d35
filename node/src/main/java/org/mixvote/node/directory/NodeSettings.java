package org.mixvote.node.directory;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.node.ListenerAddresses;
import org.mixvote.replica.PublicCertificate;
import org.mixvote.replica.page.VotingPage;
import org.mixvote.trustee.node.AddressesFile;

/** The election and the files of one node, from its data directory or from options. */
public record NodeSettings(Path dataDirectory, Hash electionId, Map<NodeFile, Path> files) {
  public NodeSettings {
    files = Map.copyOf(files);
  }

  public Manifest readManifest() throws IOException {
    return readManifest(requireFile(NodeFile.MANIFEST), electionId);
  }

  /** Reads {@code file}, whose hash must be {@code electionId}. */
  public static Manifest readManifest(Path file, Hash electionId) throws IOException {
    return DocumentFiles.readDocument(file, bytes -> Manifest.decode(bytes, electionId));
  }

  public void verifyRoll(Manifest manifest) throws IOException {
    Path file = requireFile(NodeFile.ROLL);
    if (!Roll.read(file).getReference().equals(manifest.getRollReference())) {
      throw new VerificationException(
          "manifest.roll", file + " is not the roll that the manifest names");
    }
  }

  public AddressBook readAddresses(Manifest manifest) throws IOException {
    return AddressesFile.readAddresses(requireFile(NodeFile.ADDRESSES), manifest);
  }

  public Optional<PublicCertificate> findCertificate() {
    return files.containsKey(NodeFile.CERTIFICATE) || files.containsKey(NodeFile.CERTIFICATE_KEY)
        ? Optional.of(
            new PublicCertificate(
                requireFile(NodeFile.CERTIFICATE), requireFile(NodeFile.CERTIFICATE_KEY)))
        : Optional.empty();
  }

  public Optional<VotingPage> readVotingPage() throws IOException {
    Path file = files.get(NodeFile.VOTING_PAGE);
    return file == null ? Optional.empty() : Optional.of(VotingPage.read(file));
  }

  public AddressesFile watchAddresses(Manifest manifest, KeyFile key) throws IOException {
    TrusteeId self = manifest.requireTrustee(key);
    new ListenerAddresses(readAddresses(manifest), self).requireReachableListeners();
    return AddressesFile.watchFile(requireFile(NodeFile.ADDRESSES), manifest, self);
  }

  public Path requireFile(NodeFile kind) {
    Path file = files.get(kind);
    if (file == null) {
      throw new MissingOptionException(kind);
    }
    return file;
  }
}
