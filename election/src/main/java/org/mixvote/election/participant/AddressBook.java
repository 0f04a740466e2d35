package org.mixvote.election.participant;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;
import org.mixvote.tlog.key.Signature;

/**
 * The endpoints of all nodes, in manifest order. They are not part of the election id, and need no
 * trust: peers are authenticated by the manifest's keys.
 */
public record AddressBook(List<ReplicaAddresses> replicas, List<MixerAddresses> mixers)
    implements AddressSource {
  private static final int FORMAT_VERSION = 1;

  /** {@code signatures} has one of each node on its own entry: the replicas', then the mixers'. */
  private record Document(
      int formatVersion,
      List<ReplicaAddresses> replicas,
      List<MixerAddresses> mixers,
      @Nullable List<Signature> signatures) {
    Document {
      Json.requireFormatVersion(formatVersion, FORMAT_VERSION);
    }
  }

  public AddressBook {
    replicas = List.copyOf(replicas);
    mixers = List.copyOf(mixers);
  }

  /** Reads {@code file} and ignores its signatures, so that an operator can edit a local copy. */
  public static AddressBook read(Path file) throws IOException {
    Document document = readDocument(file);
    return new AddressBook(document.replicas(), document.mixers());
  }

  /** Requires that each of the given nodes has signed its entry in {@code file}. */
  public static void verifySignatures(Path file, List<Identity> replicas, List<Identity> mixers)
      throws IOException {
    Document document = readDocument(file);
    new AddressBook(document.replicas(), document.mixers())
        .requireCounts(replicas.size(), mixers.size());
    List<Signature> signatures = Objects.requireNonNullElse(document.signatures(), List.of());
    for (int index = 0; index < replicas.size() + mixers.size(); index++) {
      int mixerIndex = index - replicas.size();
      Identity node = mixerIndex < 0 ? replicas.get(index) : mixers.get(mixerIndex);
      NodeAddresses entry =
          mixerIndex < 0
              ? new NodeAddresses(document.replicas().get(index), null)
              : new NodeAddresses(null, document.mixers().get(mixerIndex));
      if (index >= signatures.size()
          || !node.signingKey()
              .isValidSignature(entry.buildSignedMessage(), signatures.get(index))) {
        throw new VerificationException(
            "addresses.signature",
            "%s '%s' has not signed its entry in the published addresses file; officials build that file with 'election addresses', or pass one that you trust as --addresses"
                .formatted(node.role(), node.name()));
      }
    }
  }

  public void write(Path file) throws IOException {
    writeDocument(file, new Document(FORMAT_VERSION, replicas, mixers, null));
  }

  /**
   * Writes the signed entries of {@code nodes}: the replicas, then the mixers, in manifest order.
   */
  public static void writeSigned(Path file, List<IdentityFile> nodes) throws IOException {
    List<NodeAddresses> entries =
        nodes.stream().map(node -> Objects.requireNonNull(node.addresses())).toList();
    writeDocument(
        file,
        new Document(
            FORMAT_VERSION,
            entries.stream().map(NodeAddresses::replica).filter(Objects::nonNull).toList(),
            entries.stream().map(NodeAddresses::mixer).filter(Objects::nonNull).toList(),
            nodes.stream()
                .map(node -> Objects.requireNonNull(node.addressesSignature()))
                .toList()));
  }

  private static Document readDocument(Path file) throws IOException {
    return DocumentFiles.readJson(file, Document.class, "an addresses file");
  }

  private static void writeDocument(Path file, Document document) throws IOException {
    DurableFiles.writeFile(file, Json.encodePretty(document));
  }

  @Override
  public AddressBook getAddressBook() {
    return this;
  }

  /** Returns the address of the admin listener of {@code trustee}, if it has one. */
  public Optional<Address> findAdminAddress(TrusteeId trustee) {
    return Optional.ofNullable(
        trustee.isMixer()
            ? mixers.get(trustee.index()).admin()
            : replicas.get(trustee.index()).admin());
  }

  /** Returns every address that {@code trustee} binds. */
  public List<Address> getListeners(TrusteeId trustee) {
    List<Address> listeners = new ArrayList<>(List.of(getNodeListener(trustee)));
    if (!trustee.isMixer()) {
      ReplicaAddresses replica = replicas.get(trustee.index());
      listeners.addAll(List.of(replica.getConsensusListener(), replica.publicListener()));
    }
    findAdminAddress(trustee).ifPresent(listeners::add);
    return List.copyOf(listeners);
  }

  public List<URI> getPublicUrls() {
    return replicas.stream().map(ReplicaAddresses::publicUrl).toList();
  }

  /** Returns the address of the node listener of {@code trustee}. */
  public Address getNodeAddress(TrusteeId trustee) {
    return trustee.isMixer()
        ? mixers.get(trustee.index()).node()
        : replicas.get(trustee.index()).node();
  }

  /** Returns the local address that {@code trustee} binds for its node listener. */
  public Address getNodeListener(TrusteeId trustee) {
    int index = trustee.index();
    return getNodeAddress(trustee)
        .toListener(
            trustee.isMixer() ? mixers.get(index).bindHost() : replicas.get(index).bindHost());
  }

  /** Requires one entry for each of the manifest's nodes. */
  public void requireCounts(int replicaCount, int mixerCount) {
    if (replicas.size() != replicaCount || mixers.size() != mixerCount) {
      throw new MalformedDataException(
          "the address book has %s replicas and %s mixers, but the manifest has %s and %s"
              .formatted(replicas.size(), mixers.size(), replicaCount, mixerCount));
    }
  }
}
