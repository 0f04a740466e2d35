package org.mixvote.testkit.history.format;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Base64;

/** A log entry; {@code index} is -1 for one that was only seen being sent. */
@SuppressWarnings("ArrayRecordComponent") // Entries are compared by their hashes.
public record Entry(int index, byte[] bytes) {
  public static final int TICK = 0x00;
  public static final int BALLOT = 0x10;
  public static final int REISSUE = 0x11;
  public static final int RESCHEDULE = 0x12;
  public static final int CLOSE_CONFIRMATION = 0x13;
  public static final int EMBARGO_EXTENSION = 0x14;
  public static final int REVOCATION = 0x15;
  public static final int CANCELLATION = 0x16;
  public static final int DEAL = 0x20;
  public static final int COMPLAINT = 0x21;
  public static final int CONFIRMATION = 0x22;
  public static final int COMMITMENT = 0x23;
  public static final int READY = 0x24;
  public static final int SHUFFLE = 0x25;
  public static final int VERDICT = 0x26;
  public static final int DECRYPTION_SHARE = 0x27;
  public static final int RESULT = 0x28;
  public static final int PLAINTEXTS = 0x29;
  public static final int AGGREGATE_SHARE = 0x2a;
  public static final int ACCUSATION = 0x2b;
  public static final int OVERDUE = 0x2c;
  public static final int VERIFIABLE_SHARE = 0x2d;

  /** What follows the body of a trustee's entry: the first entry's hash and the signature. */
  public static final int TRAILER_SIZE = 32 + 64;

  public static Entry fromEvent(JsonNode event) {
    return new Entry(-1, Base64.getDecoder().decode(event.required("entry").asText()));
  }

  public int getType() {
    return bytes[0];
  }

  public int getFormatVersion() {
    return bytes[1];
  }

  public byte[] computeLeafHash() {
    return Bytes.computeHash(new byte[1], bytes);
  }

  public String computeId() {
    return Bytes.toHex(computeLeafHash());
  }

  public boolean hasAuthor() {
    return getType() >= DEAL;
  }

  public Trustee getAuthor() {
    return new Fields(bytes).skipBytes(2).readTrustee();
  }

  /** Returns a cursor behind the type, the version and the author, as far as the type has them. */
  public Fields openBody() {
    return new Fields(bytes).skipBytes(getType() < BALLOT ? 1 : 2).skipBytes(hasAuthor() ? 3 : 0);
  }

  @Override
  public String toString() {
    return "log entry " + index + (hasAuthor() ? " by " + getAuthor() : "");
  }
}
