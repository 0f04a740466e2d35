package org.mixvote.election.participant;

import org.jspecify.annotations.Nullable;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.Json;

/** One node's entry of the addresses file. Exactly one component is present. */
public record NodeAddresses(@Nullable ReplicaAddresses replica, @Nullable MixerAddresses mixer) {
  public NodeAddresses {
    if ((replica == null) == (mixer == null)) {
      throw new MalformedDataException("addresses needs exactly one of the keys replica and mixer");
    }
  }

  Role getRole() {
    return replica == null ? Role.MIXER : Role.REPLICA;
  }

  byte[] buildSignedMessage() {
    return ByteWriter.withLabel("mixvote/v1/node-addresses")
        .writeBytes(Json.encode(this))
        .toBytes();
  }
}
