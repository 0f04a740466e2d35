package org.mixvote.client.receipt;

/** What has become of a saved ballot. */
public enum ReceiptStatus {
  /** It is the credential's current ballot, and there is no outcome yet. */
  SAVED,
  /** It is in the log, and a later ballot of the same credential takes its place. */
  REPLACED,
  /** It is the credential's one ballot in the certified result. */
  COUNTED,
  /** It is the credential's current ballot, but too few were cast for any to be decrypted. */
  NOT_COUNTED,
  /** It is the credential's current ballot, but the election was cancelled. */
  CANCELLED,
  /** The replicas' signed statements contradict the receipt. */
  CONTRADICTED
}
