package org.mixvote.rehearsal.cluster;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.mixvote.common.PortAllocator;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.MixerAddresses;
import org.mixvote.election.participant.ReplicaAddresses;

/** Loopback addresses for nodes, which no other rehearsal uses until {@link #close}. */
public final class LoopbackPorts implements AutoCloseable {
  private final PortAllocator allocator = new PortAllocator();

  private LoopbackPorts() {}

  public static LoopbackPorts reserveBlock() {
    return new LoopbackPorts();
  }

  /** Assigns a free port to every listener of every node. */
  public AddressBook allocateAddresses(int replicaCount, int mixerCount) throws IOException {
    List<ReplicaAddresses> replicas = new ArrayList<>();
    while (replicas.size() < replicaCount) {
      Address listener = allocateAddress();
      URI url = URI.create("http://" + listener);
      replicas.add(
          new ReplicaAddresses(
              url, listener, allocateAddress(), allocateAddress(), allocateAddress()));
    }
    List<MixerAddresses> mixers = new ArrayList<>();
    while (mixers.size() < mixerCount) {
      mixers.add(new MixerAddresses(allocateAddress(), allocateAddress()));
    }
    return new AddressBook(replicas, mixers);
  }

  @Override
  public void close() throws IOException {
    allocator.close();
  }

  private Address allocateAddress() throws IOException {
    return new Address(PortAllocator.HOST, allocator.allocatePort());
  }
}
