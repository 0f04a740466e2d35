package org.mixvote.election.entry;

import org.mixvote.common.ByteReader;

/** A decoded log entry of the election. Decoding verifies no signature and no proof. */
public sealed interface ElectionEntry
    permits BallotEntry, RollChangeEntry, QuorumEntry, TrusteeEntry {
  /** Decodes {@code entry}, and refuses any encoding but the one that {@link #toEntry} gives. */
  static ElectionEntry fromEntry(byte[] entry) {
    return ByteReader.decodeFully(entry, EntryFormat::readEntry);
  }

  /** Returns the bytes that the log holds. */
  byte[] toEntry();
}
