package org.mixvote.crypto.ballot;

import java.util.Base64;
import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.TypedCode;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;

/** A ciphertext that a voter challenged instead of casting it, with its randomness. */
public record BallotOpening(Ciphertext ciphertext, Scalar randomness) {
  private static final int FORMAT_VERSION = 1;
  private static final int FINGERPRINT_LENGTH = 24;

  /** Parses the test code that the voting page shows; white space does not matter. */
  public static BallotOpening parse(String text) {
    String symbols = text.replaceAll("\\s", "");
    if (!symbols.matches("[\\w-]{132}")) {
      throw new MalformedDataException("the test code is not 132 characters of base64url");
    }
    ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(symbols));
    int version = reader.readUint8();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "the test code has format version " + version + ", expected " + FORMAT_VERSION);
    }
    return new BallotOpening(Ciphertext.decode(reader), Scalar.decode(reader));
  }

  /** Returns the commitment that the voting page showed before the challenge. */
  public String computeFingerprint(Hash electionId) {
    ByteWriter writer = new ByteWriter();
    ciphertext.encode(writer);
    return computeFingerprint(electionId, writer.toBytes());
  }

  /** Returns the fingerprint of any ballot, whether it was challenged or cast. */
  public static String computeFingerprint(Hash electionId, byte[] ciphertextBytes) {
    ByteWriter writer =
        ByteWriter.withLabel("mixvote/v1/ballot-fingerprint")
            .writeHash(electionId)
            .writeBytes(ciphertextBytes);
    return TypedCode.formatInGroups(
        TypedCode.encodePrefix(writer.toHash().toBytes(), FINGERPRINT_LENGTH));
  }

  /** Returns the answers that the tally would have found in the ciphertext. */
  public List<Integer> decryptAnswers(Point electionKey, AnswerCodec codec) {
    if (!ciphertext.first().equals(Point.multiplyGenerator(randomness))) {
      throw new VerificationException(
          "challenge.randomness", "the randomness is not that of the ciphertext");
    }
    return codec
        .decode(ciphertext.second().subtract(electionKey.multiply(randomness)))
        .orElseThrow(
            () ->
                new VerificationException(
                    "challenge.plaintext", "the ciphertext holds no valid answers"));
  }

  @Override
  public String toString() {
    return "BallotOpening[redacted]";
  }
}
