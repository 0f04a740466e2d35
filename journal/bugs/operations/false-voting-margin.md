# The voting margin counted replicas that were no spares

**Found by** a tester (model). `status --require-ready` reported "2 spare" although two replicas had wrong clocks, or blocked `node` ports. Stopping one more halted the receipts, or the count.

**Cause.** The margin used only the consensus link. But a replica whose clock is beyond the skew refuses fresh proposals, and a blob needs acknowledgements from a quorum's node listeners.

**Fix.** The margin omits a replica whose clock differs from the replicas' median by more than the skew, or whose node listener does not answer. The margin's alerts follow.
A wrong clock also fails `/readyz`, with the offset, so `status` lists the replica as not ready.

**Limit.** A replica cannot see that its own port is blocked; only its peers' margins omit it.

**Cost.** A restarted replica counts only after the next probe, up to 3 s later.

**Tests.** `WrongClockTest`, `HealthReporterTest#votingReplicaWithAnUnreachableNodeListenerIsNoSpare`.
