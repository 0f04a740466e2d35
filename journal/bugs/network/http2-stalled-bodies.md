# HTTP/2 bodies stalled until their timeout

**Found by** a developer (model), as responses that timed out after their headers had arrived. With eight concurrent bodies of about 65 KB, a stream
stalled within 2,000 requests. Nodes transfer blobs over such connections.

**Cause.** Vert.x holds a stream's body until Netty reports that the stream is writable. By reading, Netty reports only when the channel's writability
differs from the last value that it recorded for the connection. A stream that is created while the channel is briefly unwritable can then miss its report.

**Fix.** `VertxInternals.bypassStreamQueues` passes every body straight to Netty's flow controller, on clients and listeners.

**Cost.** None in memory, since a body is complete before it is sent. It uses two more private classes of Vert.x.

**Test.** `Http2TransferTest` failed with "no response within 30000 ms".
