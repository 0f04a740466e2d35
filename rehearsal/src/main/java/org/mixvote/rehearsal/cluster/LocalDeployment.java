package org.mixvote.rehearsal.cluster;

import java.io.IOException;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.rehearsal.control.Deployment;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.rehearsal.setup.RehearsalElection;

/** An election's files, loopback ports and processes on this machine. */
public final class LocalDeployment implements Deployment, AutoCloseable {
  private final RehearsalElection election;
  private final LoopbackPorts ports;
  private final AddressBook addresses;
  private final LocalCluster cluster;

  /** Writes every node's files; {@link LocalCluster#startAllNodes} then starts them. */
  public LocalDeployment(
      RehearsalElection election,
      ClusterDirectory directory,
      ClusterSizing sizing,
      NodeLauncher launcher,
      Progress progress)
      throws IOException {
    this.election = election;
    ports = LoopbackPorts.reserveBlock();
    try {
      addresses = ports.allocateAddresses(sizing.replicaCount(), sizing.mixerCount());
      directory.writeElection(
          election, addresses, node -> launcher.routeAddresses(node, getAddresses()));
    } catch (IOException | RuntimeException exception) {
      ports.close();
      throw exception;
    }
    cluster =
        new LocalCluster(
            directory,
            election.manifest(),
            node -> launcher.buildCommandPrefix(node, sizing.listJvmOptions(node)),
            progress::reportStep);
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  @Override
  public RehearsalElection getElection() {
    return election;
  }

  @Override
  public AddressBook getAddresses() {
    return addresses;
  }

  @Override
  public boolean isRunning(TrusteeId node) {
    return cluster.findProcess(node).isPresent();
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      cluster.close();
    }
  }
}
