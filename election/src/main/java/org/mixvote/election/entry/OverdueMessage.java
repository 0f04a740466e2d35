package org.mixvote.election.entry;

import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;

/** A replica states that, by its own clock, the turn of lease {@code leaseNumber} has elapsed. */
public record OverdueMessage(int leaseNumber) implements TrusteeMessage {
  @Override
  public int getEntryType() {
    return EntryFormat.OVERDUE;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeUint32(leaseNumber);
  }

  static OverdueMessage decode(ByteReader reader) {
    return new OverdueMessage(reader.readUint32());
  }
}
