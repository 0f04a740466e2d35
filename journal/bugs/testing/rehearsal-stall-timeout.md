# A rehearsal gave up before its election did

**Found by** a review (model), by reading.

**How it showed.** `demo --addresses` with 4 replicas and 4 mixers, one of which never started, failed after 216 s, although the ceremony goes on after 600 s.

**Cause.** The default stall timeout came from the lease of a local cluster. It ignored the manifest's ceremony timeout and the 17 minutes of a mixer's extensions.
After the ceremony the driver would also have awaited that node's commitment forever, since it took every remote node to be running.

**Fix.** `StallTimeouts` adds the election's own wait in those two phases. A remote node that missed the ceremony and is not ready is not awaited.
The same run now ends with an audited result after about 745 s. An explicit `--stall-timeout`, and the fault scenarios' limits, are unchanged.

**Cost.** By default, a rehearsal that is stuck in mixing reports it about 18 minutes later.

**Tests.** `AbsentNodeTest`.
