package org.mixvote.election.verification;

import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;

/** Binds a commitment's or decryption share's proof to its election and author. */
public final class AuthorContexts {
  private AuthorContexts() {}

  public static Hash computeContext(Manifest manifest, TrusteeId author) {
    ByteWriter writer = ByteWriter.withLabel("mixvote/v1/proof-author");
    author.encode(writer.writeHash(manifest.getElectionId()));
    return writer.toHash();
  }
}
