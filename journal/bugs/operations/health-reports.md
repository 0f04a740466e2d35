# A key that ran twice was missed, and a healthy count raised a critical alert

**Found by** a review (model), by reading and by calculation.

**A key that runs twice.** Only the consensus links compared start nonces. A mixer has no such link, and replica 0 dials none, so a second process with
either key went unnoticed, and `status --require-ready` passed. Every node probes the replicas' node listeners, so these probes now carry a start nonce
too, for the same `DuplicateKeyDetector`. A node cannot see its own twin, so each reply says whether the requester runs twice, and the node believes f + 1
replicas. `preflight` sends no nonce.

The first version took one restart during a network outage for a twin, as a tester (model) showed: the kernel retransmitted the dead process's last probe after
the new one's first. A probe now echoes the time of the last reply, and counts only if that reply followed the newest process's first probe.

**`TrusteeAwaited`.** It fired after 30 s of any wait, but a lease and the decryption grow with the list. A replica is awaited from the seal to its
result, an extrapolated 24 s at 4,000,000 ballots. A longer delay would only move the limit. The alert now exempts a trustee that is within its lease, or that
is not behind most of its committee in the decryption (`mixvote_on_schedule`). `CountStalled` still covers a count in which all are stuck.

**Cost.** Operators must install the new `alerts.yml`. A key is reported for a minute after its second process has stopped.

**Tests.** `NodeHealthTest.keysOfAMixerAndOfReplicaZeroThatRunTwiceAreReported`, `DuplicateKeyDetectorTest`, `ElectionMetricsTest`, and two cases of `alerts.test.yml`.
