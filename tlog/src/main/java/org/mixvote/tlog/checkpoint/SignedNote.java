package org.mixvote.tlog.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.tlog.LogIdentity;

/** The c2sp.org/signed-note encoding of a certified checkpoint. */
final class SignedNote {
  private static final int CACHE_SLOT_COUNT = 256;
  private static final int MAXIMUM_CACHED_BYTE_COUNT = 16 * 1024;

  @SuppressWarnings("ArrayRecordComponent") // A private carrier that is never compared.
  private record Encoding(LogIdentity identity, CertifiedCheckpoint certified, byte[] note) {}

  // The receipts of one block end in the same note, which costs more to convert than the rest.
  private static final AtomicReferenceArray<Encoding> FORMATTED =
      new AtomicReferenceArray<>(CACHE_SLOT_COUNT);
  private static final AtomicReferenceArray<Encoding> PARSED =
      new AtomicReferenceArray<>(CACHE_SLOT_COUNT);

  private SignedNote() {}

  static byte[] formatNote(LogIdentity identity, CertifiedCheckpoint certified) {
    int slot = Math.floorMod(certified.hashCode(), CACHE_SLOT_COUNT);
    Encoding encoding = FORMATTED.get(slot);
    if (encoding == null
        || !encoding.certified().equals(certified)
        || !encoding.identity().equals(identity)) {
      List<SignatureLine> lines =
          certified.signatures().stream()
              .map(signature -> SignatureLine.of(identity, signature))
              .toList();
      encoding = new Encoding(identity, certified, formatLines(certified.checkpoint(), lines));
      FORMATTED.set(slot, encoding);
    }
    return encoding.note().clone();
  }

  static CertifiedCheckpoint parseNote(LogIdentity identity, byte[] note) {
    int slot = Math.floorMod(Arrays.hashCode(note), CACHE_SLOT_COUNT);
    Encoding encoding = PARSED.get(slot);
    if (encoding == null
        || !Arrays.equals(encoding.note(), note)
        || !encoding.identity().equals(identity)) {
      TextReader reader =
          new TextReader("checkpoint", note, CertifiedCheckpoint.MAXIMUM_BYTE_COUNT);
      encoding = new Encoding(identity, parseLines(identity, reader), note.clone());
      if (note.length <= MAXIMUM_CACHED_BYTE_COUNT) {
        PARSED.set(slot, encoding);
      }
    }
    return encoding.certified();
  }

  private static byte[] formatLines(Checkpoint checkpoint, List<SignatureLine> lines) {
    ByteWriter note = new ByteWriter().writeBytes(checkpoint.toNoteText()).writeUint8('\n');
    lines.forEach(line -> note.writeBytes(line.toText().getBytes(UTF_8)));
    return note.toBytes();
  }

  private static CertifiedCheckpoint parseLines(LogIdentity identity, TextReader reader) {
    requireLogId(identity, Hash.fromHex(reader.readLine(LogIdentity.ORIGIN_PREFIX)));
    long size = reader.parseDecimal(reader.readLine(""), Long.MAX_VALUE);
    Hash root = Hash.fromBytes(reader.parseBase64(reader.readLine("")));
    if (!reader.readLine("").isEmpty()) {
      throw new MalformedDataException("checkpoint has no empty line after its root");
    }
    Checkpoint checkpoint = new Checkpoint(identity.logId(), size, root);
    List<SignatureLine> lines = parseSignatureLines(reader);
    reader.requireCanonical(formatLines(checkpoint, lines));
    return new CertifiedCheckpoint(
        checkpoint,
        lines.stream().flatMap(line -> line.findReplicaSignature(identity).stream()).toList());
  }

  private static List<SignatureLine> parseSignatureLines(TextReader reader) {
    List<SignatureLine> lines = new ArrayList<>();
    while (reader.hasLine()) {
      lines.add(SignatureLine.parseLine(reader));
    }
    // c2sp.org/tlog-checkpoint forbids a repeated key, known or not.
    if (lines.stream().map(SignatureLine::getSigner).distinct().count() < lines.size()) {
      throw new MalformedDataException(
          "the keys of the checkpoint's signature lines are not distinct");
    }
    return lines;
  }

  static void requireLogId(LogIdentity identity, Hash logId) {
    if (!logId.equals(identity.logId())) {
      throw new VerificationException(
          "checkpoint.origin",
          "the checkpoint belongs to log %s, expected %s".formatted(logId, identity.logId()));
    }
  }
}
