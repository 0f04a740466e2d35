package org.mixvote.board.environment;

/** A budget that refills at a constant rate, and holds at most one second's worth. */
public final class TokenBucket {
  private static final long MILLIS_PER_SECOND = 1000;

  private final long tokenCountPerSecond;
  private double tokenCount;
  private long refillMillis;

  public TokenBucket(long tokenCountPerSecond) {
    this.tokenCountPerSecond = tokenCountPerSecond;
    this.tokenCount = (double) tokenCountPerSecond;
  }

  /** Takes {@code count} tokens if they are available at the monotonic time {@code nowMillis}. */
  public boolean tryAcquire(long count, long nowMillis) {
    double refillCount =
        (double) (nowMillis - refillMillis) * tokenCountPerSecond / MILLIS_PER_SECOND;
    tokenCount = Math.min((double) tokenCountPerSecond, tokenCount + refillCount);
    refillMillis = nowMillis;
    if (tokenCount < count) {
      return false;
    }
    tokenCount -= count;
    return true;
  }

  public void release(long count) {
    tokenCount += count;
  }
}
