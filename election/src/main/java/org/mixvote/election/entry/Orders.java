package org.mixvote.election.entry;

import org.mixvote.election.manifest.ElectionRules;

/** The entries of the operators that replicas keep on disk during an outage. */
public final class Orders {
  private Orders() {}

  /** Tells from its type whether {@code entry} is stored; it may still be malformed. */
  public static boolean isStored(byte[] entry, ElectionRules rules) {
    return RescheduleEntry.isReschedule(entry)
        || (rules.allowsCourtOrders() && stopsDecryption(entry));
  }

  /** Tells whether {@code entry} has the type of a cancellation or an embargo extension. */
  public static boolean stopsDecryption(byte[] entry) {
    return entry.length > 0
        && (entry[0] == EntryFormat.CANCELLATION || entry[0] == EntryFormat.EMBARGO_EXTENSION);
  }
}
