package org.mixvote.trustee.duty;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.PointArray;

/**
 * A list that is opened at its first read, so that a prover first does the work that needs no
 * input.
 */
final class LazyList implements ListHandle {
  private final int size;
  private final Supplier<ListHandle> opener;
  private @Nullable ListHandle list;

  LazyList(int size, Supplier<ListHandle> opener) {
    this.size = size;
    this.opener = opener;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public PointArray readPoints(Component component, IndexRange range) {
    return openList().readPoints(component, range);
  }

  @Override
  public void forEachBatch(BatchConsumer consumer) {
    openList().forEachBatch(consumer);
  }

  @Override
  public CiphertextList readAll() {
    return openList().readAll();
  }

  @Override
  public RecordSource toRecords() {
    return openList().toRecords();
  }

  private synchronized ListHandle openList() {
    if (list == null) {
      list = opener.get();
    }
    return list;
  }
}
