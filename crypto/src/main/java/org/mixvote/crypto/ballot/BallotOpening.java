package org.mixvote.crypto.ballot;

import java.util.ArrayList;
import java.util.Arrays;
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

/** What determines a ciphertext that a voter challenged instead of casting it. */
public record BallotOpening(Scalar randomness, List<Integer> answers) {
  private static final int FORMAT_VERSION = 2;
  private static final int ELECTION_PREFIX_BYTE_COUNT = 2;
  private static final int FIXED_BYTE_COUNT = 1 + ELECTION_PREFIX_BYTE_COUNT + Scalar.BYTE_COUNT;
  private static final int CHECKSUM_LENGTH = 4;
  private static final int FINGERPRINT_LENGTH = 24;

  /** Parses the test code that the voting page shows; letter case and separators do not matter. */
  public static BallotOpening parse(String text, Hash electionId, int questionCount) {
    int payloadLength = TypedCode.countSymbols(FIXED_BYTE_COUNT + questionCount);
    String symbols = TypedCode.normalize(text, payloadLength + CHECKSUM_LENGTH);
    String payload = symbols.substring(0, payloadLength);
    if (!symbols.endsWith(
        TypedCode.computeChecksum("mixvote/v1/test-code-checksum", payload, CHECKSUM_LENGTH))) {
      throw new MalformedDataException("the test code has a typing error");
    }
    ByteReader reader = new ByteReader(TypedCode.decodeSymbols(payload));
    if (reader.readUint8() != FORMAT_VERSION
        || !Arrays.equals(
            reader.readBytes(ELECTION_PREFIX_BYTE_COUNT),
            Arrays.copyOf(electionId.toBytes(), ELECTION_PREFIX_BYTE_COUNT))) {
      throw new MalformedDataException("the test code is of another election or format version");
    }
    Scalar randomness = Scalar.decode(reader);
    List<Integer> answers = new ArrayList<>();
    while (answers.size() < questionCount) {
      answers.add(reader.readUint8());
    }
    return new BallotOpening(randomness, List.copyOf(answers));
  }

  /**
   * Repeats the encryption. An honest voting page showed the same fingerprint before the challenge.
   */
  public String computeFingerprint(BallotContext context, AnswerCodec codec) {
    Point plaintext;
    try {
      plaintext = codec.encode(answers);
    } catch (IllegalArgumentException _) {
      throw new VerificationException(
          "challenge.plaintext", "the test code holds no valid answers");
    }
    ByteWriter writer = new ByteWriter();
    Ciphertext.encrypt(plaintext, context.electionKey(), randomness).encode(writer);
    return computeFingerprint(context.electionId(), writer.toBytes());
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

  @Override
  public String toString() {
    return "BallotOpening[redacted]";
  }
}
