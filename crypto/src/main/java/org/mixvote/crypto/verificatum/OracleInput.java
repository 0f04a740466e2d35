package org.mixvote.crypto.verificatum;

import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.RetryingThreadPool;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;

/**
 * A prefix of an input to Verificatum's random oracle {@code RO_256}.
 *
 * <p>It is immutable and retains only the SHA-256 state, so a common prefix is hashed once and
 * extended many times. SHA-256 is sequential; appended data is therefore hashed on another thread
 * while the caller does arithmetic, and must not be modified afterwards.
 */
public final class OracleInput {
  public static final int OUTPUT_BIT_COUNT = 256;

  /** Between short batches, the workers would leave for long tasks of a lower priority. */
  private static final int DECODING_BATCH_SIZE = 1 << 18;

  private static final Executor HASHING_THREADS =
      RetryingThreadPool.createCachedPool(
          Thread.ofPlatform().daemon().name("proof-hash-", 0).factory());

  private final CompletableFuture<MessageDigest> state;

  private OracleInput(CompletableFuture<MessageDigest> state) {
    this.state = state;
  }

  /** Returns the input that consists of the session's prefix {@code rho}. */
  public static OracleInput of(Hash rho) {
    MessageDigest digest = Hash.createDigest();
    digest.update(new ByteWriter().writeUint32(OUTPUT_BIT_COUNT).writeHash(rho).toBytes());
    return new OracleInput(CompletableFuture.completedFuture(digest));
  }

  /** Returns this input followed by what {@code content} writes, without waiting for it. */
  public OracleInput append(Consumer<ByteTreeWriter> content) {
    return new OracleInput(
        state.thenApplyAsync(prefix -> updateDigest(copyDigest(prefix), content), HASHING_THREADS));
  }

  /**
   * Decodes the records from {@code firstIndex} into {@code target} and appends them as a list of
   * points. Each batch is hashed while the next is read and decompressed.
   */
  public OracleInput decodeAndAppend(RecordSource source, int firstIndex, PointArray target) {
    OracleInput input = append(writer -> writer.writeNodeHeader(target.size()));
    for (IndexRange batch : IndexRange.split(target.size(), DECODING_BATCH_SIZE)) {
      PointArray points = batch.slice(target);
      points.decode(
          source.readRecords(firstIndex + batch.from(), batch.size()), 0, Point.BYTE_COUNT);
      input = input.append(writer -> writer.writePointElements(points));
    }
    return input;
  }

  /** Blocks until the appended data is hashed and no longer referenced. */
  public void awaitHashing() {
    state.join();
  }

  /** Returns {@code RO_256} of this input. */
  public Hash computeOutput() {
    Hash seed = Hash.fromBytes(copyDigest(state.join()).digest());
    return Hash.fromBytes(new PseudoRandomGenerator(seed).readDraws(0, 1, OUTPUT_BIT_COUNT));
  }

  /** Returns {@code RO_256} of this input, reduced mod q. */
  public Scalar computeChallenge() {
    return Scalar.reduce(computeOutput().toBytes());
  }

  static MessageDigest updateDigest(MessageDigest digest, Consumer<ByteTreeWriter> content) {
    content.accept(
        new ByteTreeWriter(new DigestOutputStream(OutputStream.nullOutputStream(), digest)));
    return digest;
  }

  private static MessageDigest copyDigest(MessageDigest digest) {
    try {
      return (MessageDigest) digest.clone();
    } catch (CloneNotSupportedException exception) {
      throw new IllegalStateException("the SHA-256 provider cannot copy its state", exception);
    }
  }
}
