package org.mixvote.testkit.node;

import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.rehearsal.cluster.ClusterDirectory;
import org.mixvote.testkit.fault.Operation;
import org.mixvote.tlog.blob.Blob;

/** What the decorators of one node share. Thread-safe. */
final class NodeContext {
  /**
   * The computation that produced a blob; only a Terelius-Wikström shuffle has a {@code
   * generation}.
   */
  record BlobOrigin(
      Operation operation, String purpose, Hash inputHash, @Nullable Integer generation) {}

  private final Manifest manifest;
  private final KeyFile key;
  private final AddressBook addresses;
  private final TrusteeId self;
  private final HarnessClient harness;
  private final Map<Hash, BlobOrigin> originsByBlobId = new ConcurrentHashMap<>();
  private volatile @Nullable ElectionSnapshot snapshot;

  NodeContext(ClusterDirectory directory, TrusteeId self, HarnessClient harness)
      throws IOException {
    this.manifest = Manifest.read(directory.getManifestFile());
    this.key = KeyFile.read(directory.getKeyFile(self));
    this.addresses = AddressBook.read(directory.getAddressesFile(self));
    this.self = self;
    this.harness = harness;
  }

  Manifest getManifest() {
    return manifest;
  }

  KeyFile getKey() {
    return key;
  }

  AddressBook getAddresses() {
    return addresses;
  }

  TrusteeId getSelf() {
    return self;
  }

  HarnessClient getHarness() {
    return harness;
  }

  /** Returns the newest state that the trustee was given. No duty runs before the first one. */
  ElectionSnapshot getSnapshot() {
    return Objects.requireNonNull(snapshot);
  }

  void setSnapshot(ElectionSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  void recordOrigin(Hash blobId, BlobOrigin origin) {
    originsByBlobId.put(blobId, origin);
  }

  /** Returns the origin of a blob of a shuffle or a decryption share. */
  Optional<BlobOrigin> findOrigin(Blob blob) {
    return Optional.ofNullable(originsByBlobId.get(blob.getReference().id()));
  }
}
