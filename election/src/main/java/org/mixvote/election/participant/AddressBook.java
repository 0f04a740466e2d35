package org.mixvote.election.participant;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;

/**
 * The endpoints of all nodes, in manifest order. They are not part of the election id, and need no
 * trust: peers are authenticated by the manifest's keys.
 */
public record AddressBook(List<ReplicaAddresses> replicas, List<MixerAddresses> mixers)
    implements AddressSource {
  private static final int FORMAT_VERSION = 1;

  private record Document(
      int formatVersion, List<ReplicaAddresses> replicas, List<MixerAddresses> mixers) {
    Document {
      Json.requireFormatVersion(formatVersion, FORMAT_VERSION);
    }
  }

  public AddressBook {
    replicas = List.copyOf(replicas);
    mixers = List.copyOf(mixers);
  }

  public static AddressBook read(Path file) throws IOException {
    Document document = DocumentFiles.readJson(file, Document.class, "an addresses file");
    return new AddressBook(document.replicas(), document.mixers());
  }

  public void write(Path file) throws IOException {
    DurableFiles.writeFile(file, Json.encodePretty(new Document(FORMAT_VERSION, replicas, mixers)));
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
