package org.mixvote.administration.voters;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;

/** A row that is yet to be compared with the others. Encodings sort by id hash, kind and line. */
final class Candidate {
  enum Kind {
    VALID,
    /** Invalid, but on the issued roll that is being rebuilt. */
    UNCHECKED,
    /**
     * Likewise, with cells in the wrong columns. It may be a row that the filters would exclude.
     */
    MALFORMED,
    /**
     * Excluded by a filter. Except in a rebuild, the voter's only address line holds the filtered
     * cells.
     */
    EXCLUDED
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  /** Zeros after a decimal mark that cannot be a thousands separator. */
  private static final Pattern ZERO_FRACTION =
      Pattern.compile("(?<=\\d{4})[.,]000$|(?<=\\d)[.,]0{4,}$");

  private final Hash idHash;
  private final Kind kind;
  private final long lineNumber;
  private final Hash personHash;
  private final byte[] orderedRecord;

  Candidate(byte[] encoding) {
    ByteReader reader = new ByteReader(encoding);
    idHash = reader.readHash();
    kind = KINDS.get(reader.readUint8());
    lineNumber = reader.readUint64();
    personHash = reader.readHash();
    orderedRecord = reader.readBytes(reader.getRemainingByteCount());
  }

  static byte[] encode(Kind kind, Voter voter, long lineNumber, AssignmentKey key) {
    String id = voter.id();
    if (id.endsWith("000")
        && id.chars().filter(character -> !Character.isDigit(character)).count() == 1) {
      id = ZERO_FRACTION.matcher(id).replaceFirst("");
    }
    return encode(
        new ByteWriter().writeString(Voter.foldId(id)).toHash(),
        kind,
        voter,
        voter,
        lineNumber,
        key);
  }

  /** Encodes a row of an issued roll, which lists {@code voter} as {@code issuedVoter}. */
  static byte[] encodeIssued(
      Kind kind, Voter voter, Voter issuedVoter, long lineNumber, AssignmentKey key) {
    return encode(key.computeOrder(issuedVoter), kind, voter, issuedVoter, lineNumber, key);
  }

  private static byte[] encode(
      Hash idHash, Kind kind, Voter voter, Voter taggedVoter, long lineNumber, AssignmentKey key) {
    String address = Spelling.foldWords(String.join("\n", voter.addressLines()));
    return new ByteWriter()
        .writeHash(idHash)
        .writeUint8(KINDS.indexOf(kind))
        .writeUint64(lineNumber)
        .writeHash(new ByteWriter().writeString(voter.foldName()).writeString(address).toHash())
        .writeHash(key.computeOrder(taggedVoter))
        .writeBytes(VoterStore.encodeRecord(key.computeTag(taggedVoter), voter))
        .toBytes();
  }

  static byte[] extractStoredRecord(byte[] orderedRecord) {
    return Arrays.copyOfRange(orderedRecord, Hash.BYTE_COUNT, orderedRecord.length);
  }

  /** Returns a value that ids share if they differ only in separators. */
  Hash getIdHash() {
    return idHash;
  }

  Kind getKind() {
    return kind;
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
