# Checking the promises independently

**Problem.** Replicas, mixers and the audit share one state machine and one verifier. A bug in either passes the audit,
and a leaked permutation leaves no trace on the board at all. The check below is the work of a model that wrote none of
the servers.

| Option | Outcome |
| --- | --- |
| Audit the archive and compare the tally with the workload | The audit verified both planted bugs. Reused factors change no total |
| Decrypt every list with the nodes' key files | Not built: it says nothing about the proofs, or about the board being sufficient |
| Trust the generation that a trustee reports | Not built: the planted bug reports the right generation |
| A second implementation of the log, leases, proofs and tally, plus a record of all that trustees send | Chosen. It finds reused factors from the bytes: the sum of an output's first points minus that of its input repeats |

The specification was enough: the second verifier accepted real proofs on its first run.

## Runs

Each of these had one 8-core machine for all its processes, so their latencies say nothing about a deployment. The
expectations were written before the first run, and none was changed.

| Scenario | Commit | Replicas, mixers | Load | Duration | Result |
| --- | --- | --- | --- | --- | --- |
| `forty-mixers-byzantine-trustees` | `7386e45` | 7, 40 | 10,000 voters at 1,000/s | 541 s | No violation. Exactly the 13 trustees with false entries named; 7 mixers omitted |
| `forty-mixers-power-loss` | `7386e45` | 7, 40 | 10,000 at 165/s | 447 s | No violation. 4 mixers named, 2 omitted |
| `faulty-relays-at-peak-load` | `7386e45`, `7848d08` | 7, 9 | 52,000 at 2,500/s | 201 s, 172 s | No violation, also with the checker's limit on proofs lifted. No lease expired |
| `replica-killed-with-backlog` | `b51496f` | 7, 5 | 30,000 at 20,000/s | 101 s | Failed: the kill never fired ([below](#changes-to-existing-fault-tests)) |
| The same | `7848d08` | | | 128 s | The kill fired after 2.7 s. No violation |

The other 43 scenarios and the simulator's seeds 0 to 100,099 (5,681,764 blocks, 3.8 billion events) passed at `b51496f`.

Comparing the promises with the checker gave five more rules: refusal codes, unresolved casts, the revote rate, the order
of ticks, and honest verdicts that the board overruled. The records of the table's passing runs satisfy them. A script also found
in those records that no replica answered a saved ballot with a rejection, that each trustee logged the verification of
every accepted shuffle before it computed its share, and that no node's log holds a key file's seed. Its three apparent early
decryptions were its own error: the `decrypt` step includes the wait for the verification.

The earlier runs had 2 cores shared with other work.

| Run | Result |
| --- | --- |
| `combined-crashes`: 7 replicas, 5 mixers, 1,000 voters at 35/s | No violation |
| 4 replicas, 3 mixers, 1,500 voters at 100/s. The leader returns with an empty disk, a mixer cheats, and another returns with an empty disk to a second input | No violation |
| `ccpos.second_points` skipped, and a mixer that alters one plaintext | `invalid_shuffle_accepted`, `tally_differs_from_votes` |
| Factors derived without their generation, and a mixer that loses its lease | `factors_reused` |
| Jazzer, 101 targets, 241 s, 580,852 inputs, after the corpus fixes below | No finding |

## Faults found

| Found by | Fault | Fix |
| --- | --- | --- |
| The checker's first unaltered run | JSON output spelled roles in upper case, so a cheater counted as honest | Lower case for every enum |
| The generated corpus | Statements and consistency proofs accepted non-canonical base 64 | Encode again and compare |
| The generated corpus | A NUL in a path of the election file gave a stack trace | A named error |
| Known before | Connections escaped the limits until their TLS handshake ended | A bound at accept on every listener, consensus included. Closing the oldest, not the newest, keeps silent clients from locking out voters |
| Known before | A fork gave a voter no evidence | An evidence file with the checkpoint and f + 1 statements |
| Reading | During casting a fork looked like an outage, because a receipt's consistency proof is unsigned | One signed lookup after an unconfirmed cast |

Reading the trustee's duties, the transcript verifier, admission, the voter's client and the audit found no way to break a
promise within the trust model. The consensus core and the relay were not read. Suspicions that proved wrong: a signed
refusal racing with the same ballot's commit (there is a second lookup), accusations exhausting the upload quota (it
includes them), and a lying replica's blob or acknowledgement becoming a verdict or an alarm (both become I/O errors).

A second model read sharded decryption, the merged audit and the relay. It found that a false share which no combination
needed could go unnamed, because the others certified first; accusations now precede the plaintexts.

## Changes to existing fault tests

A model that wrote none of the changes since `13a0cb1` compared them. No scenario's load, seed or times, and no harness
timeout, changed.

| Change | Finding |
| --- | --- |
| A simulated Byzantine leader sent all peers an invalid block at every 16th height instead of every third, and always led first | Less strict on round changes, though stricter on defects. Ranges of 300 seeds now alternate between both settings, and seeds 0 to 1,999 pass |
| The backlog counts ballots in admission instead of the mempool. Bounded hedging kept it below 20,000, so the harness now sends that replica a copy of each ballot | As strict: the same 20,000 distinct ballots, and an unfired kill fails the run. Most now wait before verification, where the server keeps its backlog |
| `requires_rejoin` replaces `after_rejoin`; `drop_unsynced_writes` truncates files; recovery needs `shares_checked` | Stricter |
| `DecryptionDutyTest` no longer requires an accusation before the plaintexts | The rule changed. Two tests require it after the result, across a restart, and in a stalled count |
| `AuditTest` lost the refusal of a non-empty directory; two tests of the Merkle tree and receipts were cut | The first moved to `MirrorTest`. The others tested removed code |

## A fork that is shorter than the client's log

Its replicas answered `behind`, like replicas that lag.

| Option | Outcome |
| --- | --- |
| Prove the shorter checkpoint inconsistent with the client's | Needs the tree of the client's branch, which no replica may still serve |
| Compare the times of the last ticks | A client holds no inclusion proof of its checkpoint's tick, and every receipt would have to carry one |
| Report f + 1 answers `behind` | f lagging replicas and one liar would raise a false alarm |
| f + 1 signers of the client's checkpoint state a smaller size, with a hash of its signatures as the nonce | Chosen: a signer cannot lag, the nonce orders the two signatures for a third party, and the servers need no change |

The same reading found two related faults. A starting replica compared only the sizes of its peers' checkpoints, so the
disk of a longer fork counted as caught up. And the browser's evidence of a fork, which holds a receipt, failed the offline
check unless the statements also contradicted that ballot.

## Whole suites

At `b51496f`, 43 of 44 scenarios passed. In `replica-killed-with-backlog` the kill did not fire, which led to the harness change
above. After the last change to the servers, at `0afd7f3`, all 47 scenarios passed in one run with no violation, and so did
seeds 0 to 100,799. None of them relayed a reply, so `cheat-in-relayed-shuffle` was added. It passed its first run on
that commit; every trustee ran `sum_reply` and found the false proof.

The [design reviews](design-review-servers.md) and the [log binding](log-binding.md) then changed the servers again. At `45d45cf`, the 52
scenarios that fit 8 cores passed in one run with no violation, and so did seeds 0 to 100,799.
`forty-mixers-faulty-relays` passed on that commit too, in 535 s on 32 cores. A model that wrote neither change read the
new rule on receipt gaps and the fuzzer's new invariant for notes. The first is stricter; the second allows only what signed-note requires.

## Closing the gaps

A model that wrote none of the servers compared the promises with the 48 scenarios again. It added five, all with 7 replicas. Their
expectations were written before their first runs, which all passed with no violation.

| Scenario | Servers' commit | Cores | Duration | Observed |
| --- | --- | --- | --- | --- |
| `forty-mixers-faulty-relays` | `a00193d` | 32 | 473 s | 92,000 ballots; 41 of 43 shuffles accepted and no lease expired. Casting had a p99 of 1.2 s across four faults of replicas |
| `sustained-overload` | `8548325` | 8 | 407 s | 61,997 answers `overloaded` in 47 distinct seconds; all 210,062 timely casts saved |
| `revote-rate-limit` | `8548325` | 8 | 106 s | 347 answers `rate_limited`. The 60th revote was saved after 80.4 s; the rule gives 80 s |
| `revoting-off` | `8548325` | 8 | 112 s | 967 final refusals `already_voted`. No scenario had turned revoting off |
| `partition-at-peak-load` | `8548325` | 8 | 211 s | New receipts 0.8 s after the partition healed |

After entries were bound to the log, `partition-at-peak-load` passed again at `e87bd83`, under the stricter rule below, and
`forty-mixers-faulty-relays` at `00c4b30`.

| Earlier belief | Finding |
| --- | --- |
| Relaying among 47 trustees starts at 175,000 ballots | At 90,113: a chunk holds a power of two of points, so 8,192 ballots |
| The checker's arithmetic is too slow above 500,000 ballot-shuffles | The whole check of 3,956,000 and a second audit took 110 s on 32 cores with a heap of 12 GiB; 600,000 in three shuffles took 153 s on 8. An option to lift the limit would have left a run that passes unchecked, so the limit is gone, and the heap bounds the parallelism |
| The longest gap between receipts measures an outage | It gave 9.7 s for a partition of 15 s, because receipts for ballots logged earlier kept arriving. Only a higher log index now ends a gap, which gives 15.7 s for that record |

The flood cost throughput. Voters got about 1,100 receipts a second while it lasted, with a replica restarting and the sender on the same 8
cores, and over 6,000 afterwards. The run does not separate those causes.

## Open

- A mixer must stay up until the result, because its aggregate shares follow its decryption share.
- A shard that no honest replica receives cannot be named ([decryption](decryption.md)). The tally is right.
- A fork whose signers stay silent looks like an outage to a voter.
- No scenario relays a reply among 40 mixers, which takes over 360,448 ballots and about 90 GB for all nodes. So `sum_reply` and
  deferred verification meet a cheater only among 9 trustees.
- The power loss of all replicas found no unsynced page to drop, and the corrupted disk failed before its write-ahead log
  was read. `WriteAheadLogTest` covers the loss of synced records.
- After that power loss, receipts resumed 19 s after the restart, with 17 JVMs starting on 8 shared cores. The goal is 10 s
  from the quorum's return, and only `partition-at-peak-load` checks it.
- The accusations of `forty-mixers-power-loss` preceded the result. Only `DecryptionDutyTest` forces one to follow it.
- Byzantine replicas forge consensus messages only in the simulator. As processes they stall, and cheat as trustees.
- No committed scenario has a connection that dies silently: that needs two machines ([runs](../bugs/network/dead-connections.md)).
- This check should be repeated after later changes to the servers.
