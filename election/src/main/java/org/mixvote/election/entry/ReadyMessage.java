package org.mixvote.election.entry;

import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.tlog.blob.StoredBlob;

/**
 * The author requests a lease.
 *
 * @param hasWaiver whether a mixer exchanges its two turns for one second turn as long as both
 * @param attempt one more than the number of the author's expired leases
 * @param keepList shrinks the author's commitment to the ballot count; the same at every attempt
 */
public record ReadyMessage(boolean hasWaiver, int attempt, StoredBlob keepList)
    implements TrusteeMessage {
  public ReadyMessage(int attempt, StoredBlob keepList) {
    this(false, attempt, keepList);
  }

  @Override
  public int getEntryType() {
    return EntryFormat.READY;
  }

  @Override
  public List<StoredBlob> getBlobs() {
    return List.of(keepList);
  }

  @Override
  public void encode(ByteWriter writer) {
    keepList.encode(writer.writeBoolean(hasWaiver).writeUint8(attempt));
  }

  static ReadyMessage decode(ByteReader reader) {
    return new ReadyMessage(reader.readBoolean(), reader.readUint8(), StoredBlob.decode(reader));
  }
}
