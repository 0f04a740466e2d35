package org.mixvote.election.entry;

import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.dkg.Complaint;
import org.mixvote.crypto.dkg.Deal;
import org.mixvote.crypto.dkg.VerifiableShare;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.ReplicaSignature;

/** The type codes of election entries, and the header that they share: type, format version. */
final class EntryFormat {
  static final int BALLOT = 0x10;
  static final int REISSUE = 0x11;
  static final int RESCHEDULE = 0x12;
  static final int CLOSE_CONFIRMATION = 0x13;
  static final int EMBARGO_EXTENSION = 0x14;
  static final int REVOCATION = 0x15;
  static final int CANCELLATION = 0x16;
  static final int DEAL = 0x20;
  static final int COMPLAINT = 0x21;
  static final int CONFIRMATION = 0x22;
  static final int COMMITMENT = 0x23;
  static final int READY = 0x24;
  static final int SHUFFLE = 0x25;
  static final int VERDICT = 0x26;
  static final int DECRYPTION_SHARE = 0x27;
  static final int RESULT = 0x28;
  static final int PLAINTEXTS = 0x29;
  static final int AGGREGATE_SHARE = 0x2a;
  static final int ACCUSATION = 0x2b;
  static final int OVERDUE = 0x2c;
  static final int VERIFIABLE_SHARE = 0x2d;

  static final int HEADER_BYTE_COUNT = 2;

  static final int VERSION = 1;

  /** The version of a Ready or Shuffle entry if the shuffle proof has no commitments. */
  private static final int COMMITMENT_FREE_VERSION = 2;

  record Header(int type, int version) {}

  private EntryFormat() {}

  static ByteWriter writeHeader(int type) {
    return writeHeader(type, VERSION);
  }

  static ByteWriter writeHeader(int type, int version) {
    return new ByteWriter().writeUint8(type).writeUint8(version);
  }

  static int getCascadeVersion(boolean hasCommitments) {
    return hasCommitments ? VERSION : COMMITMENT_FREE_VERSION;
  }

  /** Encodes an entry whose body is one time and a quorum's signatures. */
  static byte[] encodeSignedTime(int type, long timeMs, List<ReplicaSignature> signatures) {
    ByteWriter writer = writeHeader(type).writeUint64(timeMs);
    ReplicaSignature.encodeList(writer, signatures);
    return writer.toBytes();
  }

  static byte[] buildTimeMessage(String label, Manifest manifest, long timeMs) {
    return ByteWriter.withLabel(label)
        .writeHash(manifest.getElectionId())
        .writeUint64(timeMs)
        .toBytes();
  }

  static void requireAllRegistrars(String checkName, Manifest manifest, int signerCount) {
    int registrarCount = manifest.getRegistrars().size();
    if (signerCount != registrarCount) {
      throw new VerificationException(
          checkName,
          "%s registrars have signed, expected all %s".formatted(signerCount, registrarCount));
    }
  }

  /** Checks that the type has the format version. */
  static Header readHeader(ByteReader reader) {
    int type = reader.readUint8();
    int version = reader.readUint8();
    if (version != VERSION
        && !(version == COMMITMENT_FREE_VERSION && (type == READY || type == SHUFFLE))) {
      throw new MalformedDataException(
          "entry of type 0x%02x has format version %s, expected %s"
              .formatted(type, version, VERSION));
    }
    return new Header(type, version);
  }

  static ElectionEntry readEntry(ByteReader reader) {
    Header header = readHeader(reader);
    int type = header.type();
    boolean hasCommitments = header.version() == VERSION;
    return switch (type) {
      case BALLOT -> new BallotEntry(Ballot.decode(reader));
      case REISSUE -> ReissueEntry.decode(reader);
      case RESCHEDULE -> RescheduleEntry.decode(reader);
      case CLOSE_CONFIRMATION ->
          new CloseConfirmationEntry(reader.readUint64(), ReplicaSignature.decodeList(reader));
      case EMBARGO_EXTENSION ->
          new EmbargoExtensionEntry(reader.readUint64(), ReplicaSignature.decodeList(reader));
      case REVOCATION -> RevocationEntry.decode(reader);
      case CANCELLATION ->
          new CancellationEntry(reader.readString(), ReplicaSignature.decodeList(reader));
      case DEAL -> TrusteeEntry.decode(reader, input -> new DealMessage(Deal.decode(input)));
      case COMPLAINT ->
          TrusteeEntry.decode(reader, input -> new ComplaintMessage(Complaint.decode(input)));
      case CONFIRMATION -> TrusteeEntry.decode(reader, ConfirmationMessage::decode);
      case VERIFIABLE_SHARE ->
          TrusteeEntry.decode(
              reader, input -> new VerifiableShareMessage(VerifiableShare.decode(input)));
      case COMMITMENT -> TrusteeEntry.decode(reader, CommitmentMessage::decode);
      case READY ->
          TrusteeEntry.decode(reader, input -> ReadyMessage.decode(input, hasCommitments));
      case SHUFFLE ->
          TrusteeEntry.decode(reader, input -> ShuffleMessage.decode(input, hasCommitments));
      case OVERDUE -> TrusteeEntry.decode(reader, OverdueMessage::decode);
      case VERDICT -> TrusteeEntry.decode(reader, VerdictMessage::decode);
      case DECRYPTION_SHARE -> TrusteeEntry.decode(reader, DecryptionShareMessage::decode);
      case RESULT -> TrusteeEntry.decode(reader, ResultMessage::decode);
      case PLAINTEXTS -> TrusteeEntry.decode(reader, PlaintextsMessage::decode);
      case AGGREGATE_SHARE -> TrusteeEntry.decode(reader, AggregateShareMessage::decode);
      case ACCUSATION -> TrusteeEntry.decode(reader, AccusationMessage::decode);
      default -> throw new MalformedDataException("unknown entry type 0x%02x".formatted(type));
    };
  }
}
