package org.mixvote.crypto.shuffle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.PointCache;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.secret.BulkSecrets;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.crypto.verificatum.ProtocolParameters;
import org.mixvote.math.FixedBaseTable;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;

/** Deterministic fixtures and assertions for the shuffle proofs. */
final class TestShuffles {
  static final SecretSeed SEED = SecretSeed.fromBytes(new byte[SecretSeed.BYTE_COUNT]);
  static final Scalar SECRET_KEY = SEED.deriveScalar("election-key");
  static final Point PUBLIC_KEY = Point.multiplyGenerator(SECRET_KEY);
  static final Hash AUTHOR = hashText("mixer 0");

  private TestShuffles() {}

  static Hash hashText(String text) {
    return Hash.compute(text.getBytes(UTF_8));
  }

  static ShuffleSession createSession(String election, int capacity) {
    return new ShuffleSession(
        ProtocolParameters.fromElectionId(hashText(election)), capacity, PointCache.NONE);
  }

  static PointArray createPoints(String label, int count) {
    return FixedBaseTable.forGenerator(count)
        .multiply(BulkSecrets.deriveScalars(SEED, label, count));
  }

  static CiphertextList createCiphertexts(String label, int count) {
    return new CiphertextList(createPoints(label + 1, count), createPoints(label + 2, count));
  }

  static byte[] readAllRecords(RecordSource source) {
    return source.readRecords(0, source.getRecordCount());
  }

  /** Returns {@code source} with {@code replacement} written at {@code byteOffset}. */
  static RecordSource replaceBytes(RecordSource source, int byteOffset, byte[] replacement) {
    byte[] records = readAllRecords(source);
    System.arraycopy(replacement, 0, records, byteOffset, replacement.length);
    return RecordSource.wrap(source.getRecordSize(), records);
  }

  /** Returns a valid scalar or point, whichever has {@code byteCount} bytes. */
  static byte[] createValidElement(int byteCount) {
    return byteCount == Scalar.BYTE_COUNT ? Scalar.ONE.toBytes() : Point.GENERATOR.toBytes();
  }

  /** Returns out-of-range scalars, or points that are off the curve or not canonical. */
  static List<byte[]> createInvalidElements(int byteCount) {
    List<String> scalars = List.of(Scalar.ORDER.toString(16), "ff".repeat(32));
    List<String> points =
        List.of(
            "02" + "00".repeat(31) + "01",
            "02ffffffff00000001000000000000000000000000ffffffffffffffffffffffff",
            "04" + "00".repeat(32),
            "00".repeat(32) + "05");
    return (byteCount == Scalar.BYTE_COUNT ? scalars : points)
        .stream().map(HexFormat.of()::parseHex).toList();
  }

  static ProvenCommitment addOpeningError(ProvenCommitment commitment, Scalar error) {
    CommitmentProof proof = commitment.proof();
    return new ProvenCommitment(
        commitment.commitment(),
        commitment.proofRecords(),
        new CommitmentProof(
            proof.aPrime(),
            proof.cPrime(),
            proof.dPrime(),
            proof.kA().add(error),
            proof.kC(),
            proof.kD(),
            proof.authorship()));
  }

  static ShuffleProof addOpeningError(ShuffleProof proof, Scalar error) {
    return new ShuffleProof(proof.aPrime(), proof.bPrime(), proof.kA().add(error), proof.kB());
  }

  /** Verifies the keep list and the CCPoS, but not the PoSC. */
  static ShuffleVerifier verifyShuffle(ShuffleSession session, ShuffleTranscript transcript) {
    CiphertextList input = transcript.input();
    ProvenShuffle shuffle = transcript.shuffle();
    PointArray u =
        KeepList.decode(transcript.keepList(), session.getCapacity(), input.size())
            .shrinkCommitment(RecordCodec.decodePoints(transcript.commitment().commitment()));
    ShufflePrefix prefix = session.hashShufflePrefix(u);
    ShuffleVerifier verifier =
        new ShuffleVerifier(session, prefix, u, transcript.publicKey(), input, shuffle.output());
    verifier.verifyProof(shuffle.proof(), shuffle.reply());
    return verifier;
  }

  static void assertCheckFails(String checkName, ThrowingCallable verification) {
    assertThatThrownBy(verification)
        .isInstanceOf(VerificationException.class)
        .hasMessageStartingWith(checkName + ":");
  }
}
