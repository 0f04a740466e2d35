package org.mixvote.tlog.cache;

import java.util.Optional;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.merkle.MerkleFrontier;

/**
 * A prefix of a log.
 *
 * @param frontier never mutated, because hedged requests may still read it
 * @param checkpoint a certified checkpoint whose log starts with the entries under {@code frontier}
 */
public record LogPosition(MerkleFrontier frontier, Optional<CertifiedCheckpoint> checkpoint) {
  public static final LogPosition START = new LogPosition(new MerkleFrontier(), Optional.empty());

  static LogPosition decode(ByteReader reader) {
    return new LogPosition(
        MerkleFrontier.decode(reader), reader.readOptional(CertifiedCheckpoint::decode));
  }

  void encode(ByteWriter writer) {
    frontier.encode(writer);
    writer.writeOptional(checkpoint, (output, present) -> present.encode(output));
  }
}
