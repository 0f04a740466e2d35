package org.mixvote.trustee.node;

import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes resources in reverse order of their creation, each of them once. */
public final class ResourceStack implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResourceStack.class);

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  public synchronized void addResource(AutoCloseable resource) {
    resources.push(resource);
  }

  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception exception) {
        LOGGER.warn("closing a resource failed", exception);
      }
    }
  }
}
