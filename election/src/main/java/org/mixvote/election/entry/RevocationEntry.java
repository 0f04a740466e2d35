package org.mixvote.election.entry;

import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.math.Point;
import org.mixvote.tlog.key.Signature;

/**
 * Permanently disables a roll index that has no ballot.
 *
 * @param revokedKey the current key of the index
 * @param signatures one for each registrar, in order
 */
public record RevocationEntry(
    int rollIndex, Point revokedKey, RevocationReason reason, List<Signature> signatures)
    implements RollChangeEntry {
  private static final String CHECK_NAME = "revocation.signature";

  public RevocationEntry {
    signatures = List.copyOf(signatures);
  }

  /** Returns the bytes that each registrar signs. */
  public byte[] buildSignedMessage(Manifest manifest) {
    return encodeFields(
            ByteWriter.withLabel("mixvote/v1/revocation").writeHash(manifest.getElectionId()))
        .toBytes();
  }

  @Override
  public void verifyParts(Manifest manifest) {
    EntryFormat.requireAllRegistrars(CHECK_NAME, manifest, signatures.size());
    byte[] message = buildSignedMessage(manifest);
    for (int index = 0; index < signatures.size(); index++) {
      manifest
          .getRegistrars()
          .get(index)
          .signingKey()
          .verify(CHECK_NAME, message, signatures.get(index));
    }
  }

  @Override
  public byte[] toEntry() {
    return encodeFields(EntryFormat.writeHeader(EntryFormat.REVOCATION))
        .writeList(signatures, (writer, signature) -> signature.encode(writer))
        .toBytes();
  }

  static RevocationEntry decode(ByteReader reader) {
    return new RevocationEntry(
        reader.readUint32(),
        Point.decode(reader),
        RevocationReason.decode(reader),
        reader.readList(Manifest.MAXIMUM_REGISTRAR_COUNT, Signature::decode));
  }

  private ByteWriter encodeFields(ByteWriter writer) {
    reason.encode(writer.writeUint32(rollIndex).writeBytes(revokedKey.toBytes()));
    return writer;
  }
}
