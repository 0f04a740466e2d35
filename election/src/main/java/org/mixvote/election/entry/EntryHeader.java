package org.mixvote.election.entry;

import java.nio.ByteBuffer;
import org.mixvote.tlog.entry.RejoinNonce;
import org.mixvote.tlog.entry.Tick;

/** The type and the author that a log entry claims, by the names of an audit's report. */
public record EntryHeader(long logIndex, String type, String author) {
  private static final String UNKNOWN = "unknown";
  private static final int BYTE_COUNT = EntryFormat.HEADER_BYTE_COUNT + Integer.BYTES;

  /** Reads the first bytes of {@code entry}, which may be malformed or unsigned. */
  public static EntryHeader fromEntry(long logIndex, byte[] entry) {
    String type = entry.length == 0 ? UNKNOWN : getTypeName(entry[0]);
    boolean hasAuthor = !type.equals(UNKNOWN) && entry.length >= BYTE_COUNT;
    return new EntryHeader(logIndex, type, hasAuthor ? readAuthor(entry) : UNKNOWN);
  }

  private static String getTypeName(int type) {
    return switch (type) {
      case Tick.TYPE -> "tick";
      case RejoinNonce.TYPE -> "rejoin_nonce";
      case EntryFormat.BALLOT -> "ballot";
      case EntryFormat.REISSUE -> "reissue";
      case EntryFormat.RESCHEDULE -> "reschedule";
      case EntryFormat.CLOSE_CONFIRMATION -> "close_confirmation";
      case EntryFormat.EMBARGO_EXTENSION -> "embargo_extension";
      case EntryFormat.REVOCATION -> "revocation";
      case EntryFormat.CANCELLATION -> "cancellation";
      case EntryFormat.DEAL -> "deal";
      case EntryFormat.COMPLAINT -> "complaint";
      case EntryFormat.CONFIRMATION -> "confirmation";
      case EntryFormat.COMMITMENT -> "commitment";
      case EntryFormat.READY -> "ready";
      case EntryFormat.SHUFFLE -> "shuffle";
      case EntryFormat.VERDICT -> "verdict";
      case EntryFormat.DECRYPTION_SHARE -> "decryption_share";
      case EntryFormat.RESULT -> "result";
      case EntryFormat.PLAINTEXTS -> "plaintexts";
      case EntryFormat.AGGREGATE_SHARE -> "aggregate_share";
      case EntryFormat.ACCUSATION -> "accusation";
      case EntryFormat.OVERDUE -> "overdue";
      case EntryFormat.VERIFIABLE_SHARE -> "verifiable_share";
      default -> UNKNOWN;
    };
  }

  private static String readAuthor(byte[] entry) {
    ByteBuffer body = ByteBuffer.wrap(entry).position(EntryFormat.HEADER_BYTE_COUNT);
    return switch (entry[0]) {
      case Tick.TYPE,
          EntryFormat.RESCHEDULE,
          EntryFormat.CLOSE_CONFIRMATION,
          EntryFormat.EMBARGO_EXTENSION,
          EntryFormat.CANCELLATION ->
          "the replicas";
      case RejoinNonce.TYPE -> "replica " + Byte.toUnsignedInt(entry[1]);
      case EntryFormat.BALLOT -> "roll index " + Integer.toUnsignedLong(body.getInt());
      case EntryFormat.REISSUE, EntryFormat.REVOCATION -> "the registrars";
      default ->
          switch (body.get()) {
            case 0 -> "mixer " + Short.toUnsignedInt(body.getShort());
            case 1 -> "replica " + Short.toUnsignedInt(body.getShort());
            default -> UNKNOWN;
          };
    };
  }
}
