package org.mixvote.administration.voters;

import java.util.Arrays;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;

/** A valid row that is yet to be compared with the others. Encodings sort by id hash, then line. */
final class Candidate {
  private final Hash idHash;
  private final long lineNumber;
  private final Hash personHash;
  private final byte[] orderedRecord;

  Candidate(byte[] encoding) {
    ByteReader reader = new ByteReader(encoding);
    idHash = reader.readHash();
    lineNumber = reader.readUint64();
    personHash = reader.readHash();
    orderedRecord = reader.readBytes(reader.getRemainingByteCount());
  }

  static byte[] encode(Voter voter, long lineNumber, AssignmentKey key) {
    String address = Spelling.foldWords(String.join("\n", voter.addressLines()));
    return new ByteWriter()
        .writeHash(new ByteWriter().writeString(Voter.foldId(voter.id())).toHash())
        .writeUint64(lineNumber)
        .writeHash(new ByteWriter().writeString(voter.foldName()).writeString(address).toHash())
        .writeHash(key.computeOrder(voter))
        .writeBytes(VoterStore.encodeRecord(key.computeTag(voter), voter))
        .toBytes();
  }

  static byte[] extractStoredRecord(byte[] orderedRecord) {
    return Arrays.copyOfRange(orderedRecord, Hash.BYTE_COUNT, orderedRecord.length);
  }

  /** Returns a value that ids share if they differ only in separators. */
  Hash getIdHash() {
    return idHash;
  }

  long getLineNumber() {
    return lineNumber;
  }

  /** Returns a value that rows with the same name and address share. */
  Hash getPersonHash() {
    return personHash;
  }

  /** Returns the {@link VoterStore} record, after a prefix that sorts in roll order. */
  byte[] getOrderedRecord() {
    return orderedRecord;
  }

  Voter decodeVoter() {
    return VoterStore.decodeVoter(extractStoredRecord(orderedRecord));
  }
}
