package org.mixvote.board.message;

import org.mixvote.common.ByteWriter;

/** What one replica sends to another. The link authenticates the sender. */
public sealed interface Message
    permits ConsensusMessage,
        Heartbeat,
        Forward,
        Preview,
        BlockRequest,
        BlockResponse,
        JoinRequest,
        JoinReply,
        Probe,
        ForkProof {
  /** Writes the fields, without the version and type that {@link MessageCodec} adds. */
  void encode(ByteWriter writer);
}
