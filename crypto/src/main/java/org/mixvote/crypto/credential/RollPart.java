package org.mixvote.crypto.credential;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.ProgressListener;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.schnorr.Challenge;
import org.mixvote.crypto.schnorr.SchnorrProof;
import org.mixvote.math.FixedBaseTable;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * One registrar's public key for every voter, with a batched proof of possession that keeps it from
 * choosing a key that cancels another registrar's.
 */
public final class RollPart {
  /** Large enough for an efficient multi-scalar product. */
  private static final int SEGMENT_SIZE = 1 << 20;

  private final SchnorrProof possessionProof;
  private final RecordSource keys;
  private final Hash keysHash;

  /** {@link #combine} checks that {@code keysHash} is SHA-256 of the keys that it reads. */
  public RollPart(SchnorrProof possessionProof, RecordSource keys, Hash keysHash) {
    this.possessionProof = possessionProof;
    this.keys = keys;
    this.keysHash = keysHash;
  }

  /**
   * Creates the part, holding one segment of secrets at a time.
   *
   * @param codes takes a roll index, and is called twice for each, from several threads
   */
  public static RollPart create(
      Hash electionNonce,
      int registrarIndex,
      int rollSize,
      IntFunction<VoterCode> codes,
      ProgressListener progress) {
    return create(electionNonce, registrarIndex, rollSize, codes, SEGMENT_SIZE, progress);
  }

  static RollPart create(
      Hash electionNonce,
      int registrarIndex,
      int rollSize,
      IntFunction<VoterCode> codes,
      int segmentSize,
      ProgressListener progress) {
    FixedBaseTable table = FixedBaseTable.forGenerator(rollSize);
    List<RecordSource> segments = new ArrayList<>();
    for (IndexRange range : IndexRange.split(rollSize, segmentSize)) {
      PointArray points = table.multiply(deriveSecrets(electionNonce, range, codes));
      segments.add(RecordSource.wrap(Point.BYTE_COUNT, RecordCodec.compressPoints(points)));
      progress.reportCount("keys", range.to(), rollSize);
    }
    RecordSource keys = RecordSource.concatenate(segments);
    Hash keysHash = RecordCodec.hashRecords(keys);
    Hash statement = hashStatement(electionNonce, registrarIndex, keysHash);
    Scalar combinedSecret =
        combineSecrets(electionNonce, statement, rollSize, codes, segmentSize, progress);
    return new RollPart(SchnorrProof.prove(statement, combinedSecret), keys, keysHash);
  }

  /**
   * Returns whether {@link #create} yields this part's proof for these arguments. The proof is
   * deterministic and covers the keys' hash, so only the holder of {@code codes} can have made it.
   */
  public boolean isCreatedFrom(
      Hash electionNonce,
      int registrarIndex,
      IntFunction<VoterCode> codes,
      ProgressListener progress) {
    Hash statement = hashStatement(electionNonce, registrarIndex, keysHash);
    Scalar combinedSecret =
        combineSecrets(electionNonce, statement, getSize(), codes, SEGMENT_SIZE, progress);
    return possessionProof.equals(SchnorrProof.prove(statement, combinedSecret));
  }

  /**
   * Verifies {@code parts}, given in registrar order, and returns the roll, which is their sum, in
   * chunks of {@code keysPerChunk} compressed points.
   */
  public static List<byte[]> combine(
      Hash electionNonce, List<RollPart> parts, int keysPerChunk, ProgressListener progress) {
    return combine(electionNonce, parts, keysPerChunk, SEGMENT_SIZE, progress);
  }

  static List<byte[]> combine(
      Hash electionNonce,
      List<RollPart> parts,
      int keysPerChunk,
      int segmentSize,
      ProgressListener progress) {
    int rollSize = parts.getFirst().getSize();
    List<KeyVerifier> verifiers = new ArrayList<>();
    for (RollPart part : parts) {
      if (part.getSize() != rollSize) {
        throw new VerificationException(
            "roll.size",
            "registrar %s has %s keys, but registrar 0 has %s"
                .formatted(verifiers.size(), part.getSize(), rollSize));
      }
      verifiers.add(part.new KeyVerifier(electionNonce, verifiers.size()));
    }
    List<byte[]> chunks = new ArrayList<>();
    for (IndexRange range : IndexRange.split(rollSize, segmentSize / keysPerChunk * keysPerChunk)) {
      PointArray sums = PointArray.allocate(range.size());
      verifiers.forEach(verifier -> sums.addInPlace(verifier.readKeys(range)));
      requireNoIdentity(sums, range, "the roll");
      for (IndexRange chunk : IndexRange.split(range.size(), keysPerChunk)) {
        chunks.add(RecordCodec.compressPoints(chunk.slice(sums)));
      }
      progress.reportCount("roll", range.to(), rollSize);
    }
    verifiers.forEach(KeyVerifier::verifyPossession);
    return chunks;
  }

  public int getSize() {
    return keys.getRecordCount();
  }

  public RollPartHeader getHeader() {
    return new RollPartHeader(possessionProof, getSize());
  }

  public RecordSource getKeys() {
    return keys;
  }

  /** Accumulates the weighted sum of this part's keys, which it must read once and in order. */
  private final class KeyVerifier {
    private final int registrarIndex;
    private final Hash statement;
    private final MessageDigest digest = Hash.createDigest();
    private Point combinedKey = Point.IDENTITY;

    KeyVerifier(Hash electionNonce, int registrarIndex) {
      this.registrarIndex = registrarIndex;
      statement = hashStatement(electionNonce, registrarIndex, keysHash);
    }

    PointArray readKeys(IndexRange range) {
      byte[] records = keys.readRecords(range.from(), range.size());
      digest.update(records);
      PointArray points = PointArray.allocate(range.size());
      int invalidOffset = points.tryDecode(records, 0, Point.BYTE_COUNT).nextSetBit(0);
      if (invalidOffset >= 0) {
        throw new MalformedDataException(
            "the part of registrar %s has no valid point at roll index %s"
                .formatted(registrarIndex, range.from() + invalidOffset));
      }
      requireNoIdentity(points, range, "the part of registrar " + registrarIndex);
      combinedKey =
          combinedKey.add(
              MultiScalarMultiplication.compute(points, Challenge.deriveWeights(statement, range)));
      return points;
    }

    void verifyPossession() {
      // Keys that are chosen after their weights could cancel another registrar's.
      if (!Hash.fromBytes(digest.digest()).equals(keysHash)) {
        throw new VerificationException(
            "roll.part_changed",
            "the part of registrar %s changed while it was being read".formatted(registrarIndex));
      }
      possessionProof.verify(
          "roll.registrar_" + registrarIndex + ".possession", statement, combinedKey);
    }
  }

  private static Scalar combineSecrets(
      Hash electionNonce,
      Hash statement,
      int rollSize,
      IntFunction<VoterCode> codes,
      int segmentSize,
      ProgressListener progress) {
    Scalar sum = Scalar.ZERO;
    for (IndexRange range : IndexRange.split(rollSize, segmentSize)) {
      ScalarArray secrets = deriveSecrets(electionNonce, range, codes);
      sum = sum.add(secrets.innerProduct(Challenge.deriveWeights(statement, range)));
      progress.reportCount("proof of possession", range.to(), rollSize);
    }
    return sum;
  }

  private static ScalarArray deriveSecrets(
      Hash electionNonce, IndexRange range, IntFunction<VoterCode> codes) {
    ScalarArray secrets = ScalarArray.allocate(range.size());
    Parallelism.forEachRange(
        range.size(),
        1024,
        (from, to) -> {
          for (int offset = from; offset < to; offset++) {
            int rollIndex = range.from() + offset;
            secrets.set(offset, codes.apply(rollIndex).deriveKeyPart(electionNonce, rollIndex));
          }
        });
    return secrets;
  }

  private static void requireNoIdentity(PointArray keys, IndexRange range, String source) {
    for (int offset = 0; offset < keys.size(); offset++) {
      if (keys.isIdentity(offset)) {
        throw new VerificationException(
            "roll.identity_key",
            source + " has the identity at roll index " + (range.from() + offset));
      }
    }
  }

  private static Hash hashStatement(Hash electionNonce, int registrarIndex, Hash keysHash) {
    return ByteWriter.withLabel("mixvote/v1/roll-possession")
        .writeHash(electionNonce)
        .writeUint32(registrarIndex)
        .writeHash(keysHash)
        .toHash();
  }
}
