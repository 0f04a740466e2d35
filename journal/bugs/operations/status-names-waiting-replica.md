# The status named a healthy replica that waited for a mixer

**Found by** a tester (model). While a replica's lease was suspended for a returned mixer, `waiting.nodes` named only the replica, as "overdue in 0 ms".
By reading, the critical alert `TrusteeAwaited` would fire on that replica and not on the mixer, and on every replica that withholds `Ready` for a mixer.

**Cause.** The status and the metric were computed from the log, which does not contain heartbeats.

**Fix.** A replica names the absent mixers that its heartbeats and budgets make it wait for. An absent mixer reports itself as awaited in the same states.
The conditions are in `MixerReplacement`, which the duties use too.

**Cost.** Replicas can differ briefly in `waiting`, since each has its own heartbeats and budgets.

**Tests.** `MixerExtensionsTest#suspendedLeaseNamesTheMixerUntilItsBudgetEnds` and `#replicaThatWithholdsReadyIsNotAwaited`.
