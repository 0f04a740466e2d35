package org.mixvote.tlog.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.entry.LogEntries;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.tlog.merkle.MerkleProofs;

/** An entry with its inclusion proof and checkpoint. It proves nothing until it is verified. */
public final class Receipt {
  /** Limit on the text: it fits the largest entry and the largest note. */
  public static final int MAXIMUM_BYTE_COUNT = 256 * 1024;

  private static final int TYPICAL_BYTE_COUNT = 1536;
  private static final String HEADER = "c2sp.org/tlog-proof@v1";

  private final byte[] entry;
  private final long index;
  private final List<Hash> proof;
  private final CertifiedCheckpoint checkpoint;

  public Receipt(byte[] entry, long index, List<Hash> proof, CertifiedCheckpoint checkpoint) {
    LogEntries.requireValidSize(entry);
    this.entry = entry.clone();
    this.index = index;
    this.proof = List.copyOf(proof);
    this.checkpoint = checkpoint;
  }

  /**
   * Parses the output of {@link #toText}, with any note that {@link CertifiedCheckpoint#parseNote}
   * accepts.
   */
  public static Receipt parseText(LogIdentity identity, byte[] text) {
    TextReader reader = new TextReader("receipt", text, MAXIMUM_BYTE_COUNT);
    if (!reader.readLine(HEADER).isEmpty()) {
      throw new MalformedDataException("receipt has an unknown version, expected " + HEADER);
    }
    byte[] entry = reader.parseBase64(reader.readLine("extra "));
    long index = reader.parseDecimal(reader.readLine("index "), Long.MAX_VALUE);
    List<Hash> proof = new ArrayList<>();
    for (String line = reader.readLine(""); !line.isEmpty(); line = reader.readLine("")) {
      proof.add(Hash.fromBytes(reader.parseBase64(line)));
    }
    byte[] note = reader.readRemainingBytes();
    Receipt receipt =
        new Receipt(entry, index, proof, CertifiedCheckpoint.parseNote(identity, note));
    reader.requireCanonical(receipt.formatText(note));
    return receipt;
  }

  public byte[] getEntry() {
    return entry.clone();
  }

  public Hash getLeafHash() {
    return MerkleHash.hashLeaf(entry);
  }

  public long getIndex() {
    return index;
  }

  public CertifiedCheckpoint getCheckpoint() {
    return checkpoint;
  }

  /** Verifies that a quorum certified a log that holds this receipt's entry at its index. */
  public void verify(CheckpointVerifier verifier) {
    MerkleProofs.verifyInclusion(
        getLeafHash(), index, checkpoint.getSize(), checkpoint.getRoot(), proof);
    verifier.verify(checkpoint);
  }

  /** Verifies this receipt, and that its entry is exactly {@code expectedEntry}. */
  public void verifyEntry(CheckpointVerifier verifier, byte[] expectedEntry) {
    if (!Arrays.equals(entry, expectedEntry)) {
      throw new VerificationException(
          "receipt.entry",
          "the receipt is for entry %s, expected %s"
              .formatted(getLeafHash(), MerkleHash.hashLeaf(expectedEntry)));
    }
    verify(verifier);
  }

  /** Returns this receipt in the format of c2sp.org/tlog-proof, with the entry as extra data. */
  public byte[] toText(LogIdentity identity) {
    return formatText(checkpoint.toNote(identity));
  }

  private byte[] formatText(byte[] note) {
    StringBuilder text = new StringBuilder(TYPICAL_BYTE_COUNT).append(HEADER);
    text.append("\nextra ").append(TextReader.encodeBase64(entry));
    text.append("\nindex ").append(index).append('\n');
    proof.forEach(hash -> text.append(TextReader.encodeBase64(hash.toBytes())).append('\n'));
    byte[] head = text.append('\n').toString().getBytes(UTF_8);
    return ByteBuffer.allocate(head.length + note.length).put(head).put(note).array();
  }
}
