# The handshake gate discarded a consensus link's first bytes

**Found by** a review (model), by reading. `HandshakeGateTest` reproduced it with real sockets and a delayed handshake queue. Its frequency between real
replicas was not measured.

**Cause.** The consensus listener checks certificates on a worker thread. A dialer sends its first heartbeat meanwhile, and the gate buffers it. When the
handshake completed before the queue's next slice, the gate was removed with those bytes, so the next TLS record failed. With 8 KiB buffered, reading also stayed suspended.

**Fix.** The gate resumes reading, and stays until a new task has passed on the buffered bytes. It cannot pass them on at once, because the handshake
completes inside the TLS handler.

**Cost.** None. **Test.** `HandshakeGateTest`: no byte arrived, in both cases.
