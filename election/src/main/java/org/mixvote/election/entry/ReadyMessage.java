package org.mixvote.election.entry;

import java.util.List;
import java.util.Optional;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.tlog.blob.StoredBlob;

/**
 * The author requests a lease.
 *
 * @param hasWaiver whether a mixer exchanges its two turns for one second turn as long as both
 * @param attempt one more than the number of the author's expired leases
 * @param keepList shrinks the author's commitment to the ballot count; the same at every attempt,
 *     and absent if the shuffle proof has no commitments
 */
public record ReadyMessage(boolean hasWaiver, int attempt, Optional<StoredBlob> keepList)
    implements TrusteeMessage {
  public ReadyMessage(int attempt, StoredBlob keepList) {
    this(false, attempt, Optional.of(keepList));
  }

  @Override
  public int getEntryType() {
    return EntryFormat.READY;
  }

  @Override
  public int getFormatVersion() {
    return EntryFormat.getCascadeVersion(keepList.isPresent());
  }

  @Override
  public List<StoredBlob> getBlobs() {
    return keepList.stream().toList();
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeBoolean(hasWaiver).writeUint8(attempt);
    keepList.ifPresent(blob -> blob.encode(writer));
  }

  static ReadyMessage decode(ByteReader reader, boolean hasCommitments) {
    return new ReadyMessage(
        reader.readBoolean(),
        reader.readUint8(),
        hasCommitments ? Optional.of(StoredBlob.decode(reader)) : Optional.empty());
  }
}
