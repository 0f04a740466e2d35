package org.mixvote.election.participant;

import org.jspecify.annotations.Nullable;

/**
 * The endpoints of one mixer.
 *
 * @param node the endpoint for other trustees
 * @param admin the loopback endpoint for the operator, if any
 * @param bindHost the local host of {@code node}, if it is not its own
 */
public record MixerAddresses(Address node, @Nullable Address admin, @Nullable String bindHost) {
  public MixerAddresses(Address node, @Nullable Address admin) {
    this(node, admin, null);
  }
}
