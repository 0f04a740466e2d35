package org.mixvote.client.board;

import java.util.Optional;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.merkle.MerkleFrontier;

/**
 * A prefix of a certified log.
 *
 * @param frontier never mutated, because hedged requests may still read it
 * @param checkpoint a certified checkpoint whose log starts with the entries under {@code frontier}
 */
record LogPosition(MerkleFrontier frontier, Optional<CertifiedCheckpoint> checkpoint) {
  static final LogPosition START = new LogPosition(new MerkleFrontier(), Optional.empty());
}
