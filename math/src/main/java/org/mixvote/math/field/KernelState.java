package org.mixvote.math.field;

/** Whether an arithmetic kernel runs as vector code, and if not, why. */
public enum KernelState {
  /** The kernel has not been called often enough yet, or is being compiled. */
  PENDING,
  VECTORIZED,
  /** The processor or the JVM's options rule out vector code. */
  UNSUPPORTED,
  /** The platform supports vector code, but the warm-up threw or ended without compiled code. */
  FAILED
}
