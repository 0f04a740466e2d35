package org.mixvote.math.field;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Runs a fallback until a vector kernel is worth compiling and has been compiled.
 *
 * <p>Uncompiled vector code boxes every value and is far slower than scalar code, and compiling it
 * costs tenths of a second. So a process that does little arithmetic never loads the Vector API,
 * and no caller ever runs the boxed path.
 */
final class TieredKernel {
  /** Calls are counted by sampling, so that threads rarely write to the shared counter. */
  private static final int SAMPLING_PERIOD = 64;

  private final String name;
  private final Kernel fallback;
  private final Supplier<Kernel> vectorKernel;
  private final AtomicInteger remainingSampleCount;
  private final CompletableFuture<KernelState> warmUpResult = new CompletableFuture<>();
  private volatile boolean isWarmUpStarted;
  private volatile @Nullable Kernel compiledKernel;

  /** Warm-up starts after about {@code callThreshold} calls. */
  TieredKernel(String name, Kernel fallback, Supplier<Kernel> vectorKernel, int callThreshold) {
    this.name = name;
    this.fallback = fallback;
    this.vectorKernel = vectorKernel;
    remainingSampleCount = new AtomicInteger(callThreshold / SAMPLING_PERIOD);
  }

  /** All kernels share this call site, which keeps C2 from compiling them into each caller. */
  void run(long[] a, long[] b, long[] c, long[] d, long[] result) {
    Kernel kernel = compiledKernel;
    if (kernel == null) {
      countCall();
      kernel = fallback;
    }
    kernel.run(a, b, c, d, result);
  }

  void countCall() {
    if (!isWarmUpStarted
        && ThreadLocalRandom.current().nextInt(SAMPLING_PERIOD) == 0
        && remainingSampleCount.decrementAndGet() <= 0) {
      startWarmUp();
    }
  }

  boolean isVectorized() {
    return compiledKernel != null;
  }

  KernelState getState() {
    return warmUpResult.getNow(KernelState.PENDING);
  }

  synchronized void startWarmUp() {
    if (!isWarmUpStarted) {
      isWarmUpStarted = true;
      Thread.ofPlatform().daemon().name("kernel-warm-up").start(this::warmUp);
    }
  }

  /** Waits for a started warm-up, and tells whether it activated the vector kernel. */
  boolean awaitWarmUp() {
    return warmUpResult.join() == KernelState.VECTORIZED;
  }

  private void warmUp() {
    try {
      if (KernelWarmUp.isSupported()) {
        compiledKernel = KernelWarmUp.compileKernel(vectorKernel.get());
      }
      warmUpResult.complete(isVectorized() ? KernelState.VECTORIZED : KernelState.UNSUPPORTED);
    } catch (RuntimeException | Error failure) {
      // Looked up here, so that a process without a failure does not initialize logging for this.
      LoggerFactory.getLogger(TieredKernel.class)
          .warn(
              "the warm-up of vector kernel {} failed; slower scalar code runs until a restart: {}",
              name,
              failure.toString());
    } finally {
      warmUpResult.complete(KernelState.FAILED);
    }
  }
}
