package org.mixvote.audit.source;

import java.io.IOException;

/** Loads numbered items, such as entry bundles or chunks. */
@FunctionalInterface
public interface ItemLoader<T> {
  T loadItem(int index) throws IOException;
}
