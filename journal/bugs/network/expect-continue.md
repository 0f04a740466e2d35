# `Expect: 100-continue` got no interim response

**Shown by** `InvalidRequestTest#clientThatExpectsContinueIsAskedForItsBody`: the client waited until its timeout.

**Cause.** Vert.x sends no 100 by default.

**Fix.** `ServerExchange` sends it once the route has accepted the declared length, so an oversized body gets its 413 without being requested.

**Cost.** One header lookup for each request.
