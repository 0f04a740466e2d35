package org.mixvote.election.entry;

import java.util.function.Function;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.key.Signature;

/**
 * A message with its author and the author's signature.
 *
 * @param firstEntryHash the leaf hash of entry 0 of the log for which the author signed. The
 *     author's secrets depend on it, so the entry is invalid in a log that starts differently.
 */
public record TrusteeEntry(
    TrusteeId author, TrusteeMessage message, Hash firstEntryHash, Signature signature)
    implements ElectionEntry {
  /** Signs {@code message}. The result is deterministic, so a retry is the same entry. */
  public static TrusteeEntry sign(
      Manifest manifest, Hash firstEntryHash, KeyFile key, TrusteeMessage message) {
    TrusteeId author = manifest.requireTrustee(key);
    byte[] content = encodeContent(author, message, firstEntryHash).toBytes();
    return new TrusteeEntry(
        author,
        message,
        firstEntryHash,
        key.getSigningKey().sign(buildSignedMessage(manifest, content)));
  }

  /** Tells whether {@code entry} has the type of a trustee's entry; it may still be malformed. */
  public static boolean isTrusteeEntry(byte[] entry) {
    return entry.length > 0 && entry[0] >= EntryFormat.DEAL;
  }

  /**
   * Checks the author's signature on the encoded {@code entry}. The message is not decoded, so a
   * forged entry costs one signature check however many points it holds.
   */
  public static void verifySignature(Manifest manifest, byte[] entry) {
    ByteReader reader = new ByteReader(entry);
    byte[] content = reader.readBytes(Math.max(0, entry.length - Signature.BYTE_COUNT));
    Signature signature = Signature.decode(reader);
    ByteReader contentReader = new ByteReader(content);
    int type = EntryFormat.readHeader(contentReader).type();
    TrusteeId author = TrusteeId.decode(contentReader);
    if (!manifest
        .getIdentity(author)
        .signingKey()
        .isValidSignature(buildSignedMessage(manifest, content), signature)) {
      throw new VerificationException(
          "entry.signature",
          "entry of type 0x%02x is not signed by %s of %s".formatted(type, author, manifest));
    }
  }

  @Override
  public byte[] toEntry() {
    return encodeContent(author, message, firstEntryHash).writeBytes(signature.toBytes()).toBytes();
  }

  static TrusteeEntry decode(ByteReader reader, Function<ByteReader, TrusteeMessage> decoder) {
    return new TrusteeEntry(
        TrusteeId.decode(reader),
        decoder.apply(reader),
        reader.readHash(),
        Signature.decode(reader));
  }

  private static ByteWriter encodeContent(
      TrusteeId author, TrusteeMessage message, Hash firstEntryHash) {
    ByteWriter writer = EntryFormat.writeHeader(message.getEntryType(), message.getFormatVersion());
    author.encode(writer);
    message.encode(writer);
    return writer.writeHash(firstEntryHash);
  }

  private static byte[] buildSignedMessage(Manifest manifest, byte[] content) {
    return ByteWriter.withLabel("mixvote/v1/trustee-entry")
        .writeHash(manifest.getElectionId())
        .writeBytes(content)
        .toBytes();
  }
}
