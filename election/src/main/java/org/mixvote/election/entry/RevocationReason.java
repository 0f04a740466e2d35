package org.mixvote.election.entry;

import java.util.List;
import java.util.Locale;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.election.json.Constraints;

/** Why a voter may no longer vote online. */
public enum RevocationReason {
  /** The voter has asked to vote on paper. */
  PAPER,
  /** The voter has lost the right to vote. */
  INELIGIBLE;

  private static final List<RevocationReason> REASONS_BY_CODE = List.of(PAPER, INELIGIBLE);

  public static RevocationReason decode(ByteReader reader) {
    int code = reader.readUint8();
    Constraints.requireRange("the revocation reason", code, 0, REASONS_BY_CODE.size() - 1L);
    return REASONS_BY_CODE.get(code);
  }

  public void encode(ByteWriter writer) {
    writer.writeUint8(REASONS_BY_CODE.indexOf(this));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
