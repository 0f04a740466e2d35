package org.mixvote.crypto.elgamal;

import java.util.Objects;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.math.PointArray;

/** The ciphertexts of {@code list} in {@code bounds}. */
record ListSlice(ListHandle list, IndexRange bounds) implements ListHandle {
  ListSlice {
    Objects.checkFromToIndex(bounds.from(), bounds.to(), list.size());
  }

  @Override
  public int size() {
    return bounds.size();
  }

  @Override
  public PointArray readPoints(Component component, IndexRange range) {
    Objects.checkFromToIndex(range.from(), range.to(), size());
    return list.readPoints(component, range.addOffset(bounds.from()));
  }
}
