package org.mixvote.trustee.slice;

import java.util.List;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import org.mixvote.crypto.decryption.LagrangeCombination;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.math.PointArray;

/** Combines a slice from the shares that arrive first. It verifies only their encoding. */
record SliceCombiner(
    SlicePlan plan, SliceExchange exchange, ListHandle sealedList, BooleanSupplier isCancelled) {
  /** Returns compressed points. {@code arrivalListener} runs once all shares are decoded. */
  byte[] combineSlice(int sliceIndex, Runnable arrivalListener) throws InterruptedException {
    IndexRange range = plan.getRange(sliceIndex);
    List<SortedMap<Integer, PointArray>> committees;
    try (ThresholdQuery query =
        new ThresholdQuery(
            plan.getManifest(),
            new PendingRequests(exchange, isCancelled),
            new SliceRequest.Share(sliceIndex),
            plan.getByteCount(sliceIndex))) {
      committees =
          query.awaitAnswers(
              (_, body) -> RecordCodec.decodePoints(plan.openRecords(sliceIndex, body)));
    }
    arrivalListener.run();
    return RecordCodec.compressPoints(
        LagrangeCombination.combineShares(
            sealedList.readPoints(ListHandle.Component.SECOND, range), committees));
  }
}
