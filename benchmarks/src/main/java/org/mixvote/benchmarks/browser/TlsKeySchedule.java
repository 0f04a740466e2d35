package org.mixvote.benchmarks.browser;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The key derivation and record protection of RFC 8446 for TLS_AES_128_GCM_SHA256. */
final class TlsKeySchedule {
  static final int HASH_BYTE_COUNT = 32;
  static final int TAG_BYTE_COUNT = 16;

  private static final byte[] EMPTY_HASH = createDigest().digest();
  private static final ThreadLocal<Mac> MAC =
      ThreadLocal.withInitial(() -> callProvider(() -> Mac.getInstance("HmacSHA256")));

  interface ProviderCall<T> {
    T call() throws GeneralSecurityException;
  }

  /** One direction of a connection under one traffic secret. */
  static final class RecordCipher {
    private final Cipher cipher = callProvider(() -> Cipher.getInstance("AES/GCM/NoPadding"));
    private final int mode;
    private final SecretKeySpec key;
    private final byte[] baseNonce;
    private long sequenceNumber;

    RecordCipher(int mode, byte[] secret) {
      this.mode = mode;
      key = new SecretKeySpec(expandLabel(secret, "key", new byte[0], 16), "AES");
      baseNonce = expandLabel(secret, "iv", new byte[0], 12);
    }

    byte[] processRecord(byte[] header, byte[] content) {
      ByteBuffer nonce = ByteBuffer.wrap(baseNonce.clone());
      nonce.putLong(4, nonce.getLong(4) ^ sequenceNumber++);
      return callProvider(
          () -> {
            cipher.init(mode, key, new GCMParameterSpec(8 * TAG_BYTE_COUNT, nonce.array()));
            cipher.updateAAD(header);
            return cipher.doFinal(content);
          });
    }
  }

  private TlsKeySchedule() {}

  static <T> T callProvider(ProviderCall<T> call) {
    try {
      return call.call();
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(exception);
    }
  }

  static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  static byte[] computeEarlySecret(byte[] preSharedKey) {
    return computeHmac(new byte[HASH_BYTE_COUNT], preSharedKey);
  }

  /** Returns the handshake secret after the early one, and the master secret after that. */
  static byte[] computeNextSecret(byte[] secret, byte[] keyMaterial) {
    return computeHmac(deriveSecret(secret, "derived", EMPTY_HASH), keyMaterial);
  }

  static byte[] computeBinder(byte[] preSharedKey, byte[] transcriptHash) {
    return computeFinished(
        deriveSecret(computeEarlySecret(preSharedKey), "res binder", EMPTY_HASH), transcriptHash);
  }

  static byte[] computeFinished(byte[] secret, byte[] transcriptHash) {
    return computeHmac(deriveSecret(secret, "finished", new byte[0]), transcriptHash);
  }

  static byte[] deriveSecret(byte[] secret, String label, byte[] context) {
    return expandLabel(secret, label, context, HASH_BYTE_COUNT);
  }

  private static byte[] expandLabel(byte[] secret, String label, byte[] context, int byteCount) {
    byte[] fullLabel = ("tls13 " + label).getBytes(US_ASCII);
    ByteBuffer input = ByteBuffer.allocate(5 + fullLabel.length + context.length);
    input.putShort((short) byteCount).put((byte) fullLabel.length).put(fullLabel);
    input.put((byte) context.length).put(context).put((byte) 1);
    return Arrays.copyOf(computeHmac(secret, input.array()), byteCount);
  }

  private static byte[] computeHmac(byte[] key, byte[] message) {
    return callProvider(
        () -> {
          Mac mac = MAC.get();
          mac.init(new SecretKeySpec(key, "HmacSHA256"));
          return mac.doFinal(message);
        });
  }
}
