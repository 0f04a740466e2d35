package org.mixvote.benchmarks.browser;

import static org.mixvote.benchmarks.browser.TlsKeySchedule.HASH_BYTE_COUNT;
import static org.mixvote.benchmarks.browser.TlsKeySchedule.callProvider;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A ClientHello with Chromium's two key shares, whose private keys are trivial: 1 for X25519, and 0
 * for ML-KEM. The server does its usual work, the client almost none, and the connection has no
 * confidentiality.
 */
final class ClientHello {
  static final int KEY_SHARE_EXTENSION = 51;
  static final int PRE_SHARED_KEY_EXTENSION = 41;

  private static final int X25519 = 0x001d;
  private static final int X25519_ML_KEM_768 = 0x11ec;
  private static final int ML_KEM_KEY_BYTE_COUNT = 1184;
  private static final int ML_KEM_CIPHERTEXT_BYTE_COUNT = 1088;
  private static final int BINDER_LIST_BYTE_COUNT = 3 + HASH_BYTE_COUNT;
  private static final byte[] ML_KEM_KEY_HASH =
      callProvider(() -> MessageDigest.getInstance("SHA3-256"))
          .digest(new byte[ML_KEM_KEY_BYTE_COUNT]);
  private static final byte[] EXTENSIONS = encodeExtensions();

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Ticket(byte[] identity, byte[] preSharedKey, int ageOffset, long issueTimeMs) {}

  private ClientHello() {}

  /** Returns the handshake message, which offers {@code ticket} if there is one. */
  static byte[] encodeMessage(@Nullable Ticket ticket) {
    byte[] random = new byte[32];
    ThreadLocalRandom.current().nextBytes(random);
    ByteBuf extensions = Unpooled.buffer(2 * EXTENSIONS.length).writeBytes(EXTENSIONS);
    if (ticket != null) {
      int identityByteCount = ticket.identity().length;
      extensions.writeShort(PRE_SHARED_KEY_EXTENSION);
      extensions.writeShort(8 + identityByteCount + BINDER_LIST_BYTE_COUNT);
      extensions.writeShort(6 + identityByteCount);
      extensions.writeShort(identityByteCount).writeBytes(ticket.identity());
      extensions.writeInt(
          (int) (System.currentTimeMillis() - ticket.issueTimeMs()) + ticket.ageOffset());
      extensions.writeShort(1 + HASH_BYTE_COUNT).writeByte(HASH_BYTE_COUNT);
      extensions.writeZero(HASH_BYTE_COUNT);
    }
    ByteBuf hello = Unpooled.buffer(extensions.readableBytes() + 80).writeByte(1).writeMedium(0);
    hello.writeShort(0x0303).writeBytes(random).writeByte(random.length).writeBytes(random);
    // One cipher suite, and no compression.
    hello.writeShort(2).writeShort(0x1301).writeShort(0x0100);
    hello.writeShort(extensions.readableBytes()).writeBytes(extensions);
    byte[] message = ByteBufUtil.getBytes(hello.setMedium(1, hello.readableBytes() - 4));
    if (ticket != null) {
      MessageDigest digest = TlsKeySchedule.createDigest();
      digest.update(message, 0, message.length - BINDER_LIST_BYTE_COUNT);
      byte[] binder = TlsKeySchedule.computeBinder(ticket.preSharedKey(), digest.digest());
      System.arraycopy(binder, 0, message, message.length - binder.length, binder.length);
    }
    return message;
  }

  /** Returns the shared secret for the content of a ServerHello's key share extension. */
  static byte[] computeSharedSecret(ByteBuf keyShare) {
    int group = keyShare.readUnsignedShort();
    byte[] share = ByteBufUtil.getBytes(keyShare.skipBytes(2));
    if (group == X25519) {
      return share;
    }
    // FIPS 203: with a zero key, each of the ciphertext's last 256 nibbles is near 8 times a bit.
    byte[] message = new byte[32];
    for (int index = 0; index < 256; index++) {
      int nibble = share[ML_KEM_CIPHERTEXT_BYTE_COUNT - 128 + index / 2] >> (index % 2 * 4);
      message[index / 8] |= (byte) ((((nibble + 4) >> 3) & 1) << (index % 8));
    }
    MessageDigest digest = callProvider(() -> MessageDigest.getInstance("SHA3-512"));
    digest.update(message);
    byte[] secret = digest.digest(ML_KEM_KEY_HASH);
    System.arraycopy(share, ML_KEM_CIPHERTEXT_BYTE_COUNT, secret, 32, 32);
    return secret;
  }

  private static byte[] encodeExtensions() {
    ByteBuf extensions = Unpooled.buffer();
    extensions.writeBytes(
        HexFormat.of()
            .parseHex(
                "000a000a000811ec001d00170018" // supported_groups
                    + "000d0012001004030804040105030805050108060601" // signature_algorithms
                    + "0010000e000c02683208687474702f312e31" // ALPN: h2, http/1.1
                    + "002b0003020304" // supported_versions: TLS 1.3
                    + "002d00020101")); // psk_key_exchange_modes: psk_dhe_ke
    byte[] basePoint = Arrays.copyOf(new byte[] {9}, 32);
    ByteBuf shares = Unpooled.buffer();
    shares.writeShort(X25519_ML_KEM_768).writeShort(ML_KEM_KEY_BYTE_COUNT + basePoint.length);
    shares.writeZero(ML_KEM_KEY_BYTE_COUNT);
    shares.writeBytes(basePoint).writeShort(X25519).writeShort(basePoint.length);
    shares.writeBytes(basePoint);
    extensions.writeShort(KEY_SHARE_EXTENSION).writeShort(shares.readableBytes() + 2);
    return ByteBufUtil.getBytes(extensions.writeShort(shares.readableBytes()).writeBytes(shares));
  }
}
