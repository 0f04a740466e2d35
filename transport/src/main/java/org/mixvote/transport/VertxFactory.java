package org.mixvote.transport;

import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import java.util.concurrent.TimeUnit;
import org.mixvote.transport.resolution.SystemResolver;

/** Creates Vert.x instances that start quickly and use few threads. */
public final class VertxFactory {
  private static final int WORKER_THREAD_COUNT = 2;
  private static final int BLOCKED_EVENT_LOOP_WARNING_SECONDS = 30;

  static {
    // A TLS 1.2 client could otherwise repeat handshakes outside the listener's handshake queue.
    // The JDK has no setting for one engine, and reads this one before its first server handshake.
    System.setProperty("jdk.tls.rejectClientInitiatedRenegotiation", "true");
    SystemResolver.configureProcess();
  }

  private VertxFactory() {}

  public static Vertx createVertx(int eventLoopCount) {
    return Vertx.builder()
        .withTransport(VertxInternals.createTransport())
        .with(
            new VertxOptions()
                .setEventLoopPoolSize(eventLoopCount)
                .setWorkerPoolSize(WORKER_THREAD_COUNT)
                .setInternalBlockingPoolSize(WORKER_THREAD_COUNT)
                .setBlockedThreadCheckInterval(BLOCKED_EVENT_LOOP_WARNING_SECONDS)
                .setBlockedThreadCheckIntervalUnit(TimeUnit.SECONDS)
                .setMaxEventLoopExecuteTime(BLOCKED_EVENT_LOOP_WARNING_SECONDS)
                .setMaxEventLoopExecuteTimeUnit(TimeUnit.SECONDS)
                .setFileSystemOptions(
                    new FileSystemOptions()
                        .setClassPathResolvingEnabled(false)
                        .setFileCachingEnabled(false)))
        .build();
  }
}
