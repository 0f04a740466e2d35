package org.mixvote.trustee.slice;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import org.mixvote.common.ByteReader;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.decryption.AggregateDecryption;
import org.mixvote.crypto.decryption.AggregateShare;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.verification.DecryptionVerifier;
import org.mixvote.election.verification.Defects;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;

/**
 * Proves plaintexts to one replica before it signs them, with the aggregate shares that later prove
 * them to everyone. The weights derive from a nonce that is drawn after the plaintexts are fixed.
 */
public final class PlaintextCheck {
  private static final int MAXIMUM_ANSWER_BYTE_COUNT = 3 * Point.BYTE_COUNT + Scalar.BYTE_COUNT;

  private final ElectionSnapshot snapshot;
  private final SliceExchange exchange;
  private final ListHandle sealedList;

  public PlaintextCheck(ElectionSnapshot snapshot, SliceExchange exchange, ListHandle sealedList) {
    this.snapshot = snapshot;
    this.exchange = exchange;
    this.sealedList = sealedList;
  }

  /**
   * Returns why the shard does not decrypt to {@code plaintexts}, or nothing if it does.
   *
   * @throws CancellationException once {@code isCancelled} holds
   */
  public Optional<VerificationException> findDefect(
      int shardIndex, RecordSource plaintexts, BooleanSupplier isCancelled)
      throws InterruptedException {
    Hash nonce = Hash.generateNonce();
    try (ThresholdQuery query =
        new ThresholdQuery(
            snapshot.manifest(),
            new PendingRequests(exchange, isCancelled),
            new SliceRequest.Aggregate(shardIndex, nonce),
            MAXIMUM_ANSWER_BYTE_COUNT)) {
      AggregateDecryption aggregate =
          new AggregateDecryption(sealedList, snapshot.getShards().get(shardIndex), nonce);
      Point maskSum = aggregate.sumMasks(plaintexts, _ -> {});
      List<SortedMap<Integer, AggregateShare>> shares =
          query.awaitAnswers(
              (author, body) -> {
                AggregateShare share = ByteReader.decodeFully(body, AggregateShare::decode);
                DecryptionVerifier.verifyAggregateShare(snapshot, aggregate, author, share);
                return share;
              });
      return Defects.findDefect(
          "plaintexts.encoding", () -> AggregateDecryption.verifyMaskSum(maskSum, shares));
    }
  }
}
