# The HTTP/2 client overflowed its stack when a connection ended

**Found by** `sustained-overload` on 8 cores with a 3 GiB harness, once, and recorded without a diagnosis.

**Reproduction.** A mock server that reads nothing held 1,024 streams, whose bodies exceeded the window. A reset alone did not recurse, with any body
size, and neither did cancelled or newly sent requests. A GOAWAY followed by a reset gave `StackOverflowError` at once.

**Cause.** Netty defers the closing of streams while it iterates over them, and runs the deferred closings at the end of any iteration. Closing a stream
fails its unsent body. Netty answers that with RST_STREAM, which fails on a dead socket and becomes a connection error. Vert.x then iterates over the
streams, and the end of that iteration closes the next one: about 20 frames for each stream. Netty catches the overflow and logs it, and some requests never complete.

**Fix.** `WriteFailureGuard` stands between the encoder and the connection's handler, on clients and listeners. It ignores write failures once the channel
is closed, since that fails every stream anyway, and moves a failure during the handling of another to a new task. Deferring every failure was rejected by
reading: a stream is gone by then, so Netty would reset it a second time.

**Cost.** A dependency on Netty's `Http2LifecycleManager`.

**Test.** `ConnectionLossTest.goAwayAndResetFailUnsentBodiesWithoutAStackOverflow`. Without the guard, a request was still pending after a minute.

**The scenario.** With the fix, `sustained-overload` passed once on 8 cores with a 3 GiB harness, and logged no overflow. Without it, only a copy with half the
voters ran, and that did not overflow. So it is an inference, from the handlers that the record names, that the recorded overflow was this one, and its link to the exhausted heap is unproven.
