package org.mixvote.election.entry;

import java.util.List;
import org.mixvote.common.ByteWriter;
import org.mixvote.tlog.blob.StoredBlob;

/** The body of a {@link TrusteeEntry}. */
public sealed interface TrusteeMessage
    permits DealMessage,
        ComplaintMessage,
        ConfirmationMessage,
        VerifiableShareMessage,
        CommitmentMessage,
        ReadyMessage,
        ShuffleMessage,
        OverdueMessage,
        VerdictMessage,
        DecryptionShareMessage,
        PlaintextsMessage,
        AggregateShareMessage,
        AccusationMessage,
        ResultMessage {
  /** Returns the first byte of an entry that holds this message. */
  int getEntryType();

  /** Returns the second byte of an entry that holds this message. */
  default int getFormatVersion() {
    return EntryFormat.VERSION;
  }

  void encode(ByteWriter writer);

  /** Returns the blobs that this message names, in the order of its fields. */
  default List<StoredBlob> getBlobs() {
    return List.of();
  }
}
