package org.mixvote.replica;

import java.nio.file.Path;
import java.util.Optional;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.ReplicaAddresses;
import org.mixvote.election.participant.Role;
import org.mixvote.replica.page.VotingPage;
import org.mixvote.transport.admission.TrustedProxies;

/**
 * Everything that a replica needs to start.
 *
 * @param publicCertificate required unless the public listener is on loopback
 */
public record ReplicaConfiguration(
    Manifest manifest,
    AddressSource addresses,
    KeyFile key,
    Path rollFile,
    Path dataDirectory,
    Optional<PublicCertificate> publicCertificate,
    Optional<VotingPage> votingPage,
    TrustedProxies trustedProxies) {
  public ReplicaConfiguration {
    addresses
        .getAddressBook()
        .requireCounts(manifest.getReplicas().size(), manifest.getMixers().size());
    requireReplicaIndex(manifest, key);
  }

  static int requireReplicaIndex(Manifest manifest, KeyFile key) {
    if (key.getRole() != Role.REPLICA) {
      throw new VerificationException(
          "manifest.participant",
          "the key file has the role " + key.getRole() + ", expected replica");
    }
    return manifest.requireIndex(key);
  }

  int getReplicaIndex() {
    return manifest.requireIndex(key);
  }

  ReplicaAddresses getOwnAddresses() {
    return addresses.getAddressBook().replicas().get(getReplicaIndex());
  }
}
