package org.mixvote.election.entry;

import org.mixvote.common.ByteWriter;
import org.mixvote.crypto.dkg.VerifiableShare;

/** The author's share for a member that is absent, and so cannot check the one in the deal. */
public record VerifiableShareMessage(VerifiableShare share) implements TrusteeMessage {
  @Override
  public int getEntryType() {
    return EntryFormat.VERIFIABLE_SHARE;
  }

  @Override
  public void encode(ByteWriter writer) {
    share.encode(writer);
  }
}
