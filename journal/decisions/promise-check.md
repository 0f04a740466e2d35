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

## Release 0.3.0

A model that wrote none of the product recorded four elections, and checked each record with code that it wrote from the specification. The scripts are not committed.
**No saved ballot was lost and no answer was false. Two promises broke: the order of a batch, and a mirror's start during an outage.** Both are known issues with an expected failure.

### Method

Each election was binding, with manifest version 4, default timeouts, 7 replicas, 5 mixers, 2 registrars and a roll of 20,000, set up by the deployment guide's commands. Two ran at a time on 8 cores.
Nodes reached each other through TCP proxies. From the opening to the outcome, two replicas at a time were killed, paused, cut off, or restarted from a backup or an empty disk; so was one mixer at a time, up to three in the count.
The leader and the lease holder were preferred. The faults were random, without a seed.

The clients were voters (three quarters through one replica, the rest with direct lookups), registrars, operators, watchers of every replica, a mirror that was killed every 40 s, and both verifiers.
Voters also revoted, raced themselves, replayed and sent altered ballots. A few credentials were far busier than the rest.

| Election | Also | Outcome |
| --- | --- | --- |
| 1 | A delayed opening, a postponement, an imposed embargo; a batch of 400; all replicas killed in voting; a running mixer held back for 42 s of its lease; no quorum as the embargo ends | Certified |
| 2 | A batch of 400; no quorum across the close; a mixer lost for good; all replicas killed in the count; orders after the seal; three replicas afterwards, one restored and one behind | Certified |
| 3 | An outage of 46 s across the close, and its confirmation; a cancellation stored during an outage in which the embargo ends | Cancelled |
| 4 | No revoting; a batch of 5,000 with the leader interrupted repeatedly; a cancellation under load | Cancelled |

The checker replays the final log, and compares each answer with the state at the log size that the answer names. It verifies Merkle proofs and the signatures of checkpoints, statements, statuses, roll changes and orders, but no zero-knowledge proof.
Instead it compares the decrypted ballots, which take 603 values, with the answers that the voters sent. Each of its 78 checks failed on an altered copy of a record.

The check ran once on the frozen commit, and once more, unchanged, because a revert in the admission of connections followed.

| | `186c7faf` | `0047c76e`, the release's code |
| --- | --- | --- |
| Duration | 699 s | 744 s |
| Faults of one node; losses of the quorum among them | 125; 6 | 134; 6 |
| HTTP answers | 168,559 | 177,037 |
| Logged ballots; counted in the two certified elections | 12,950; 5,324 | 11,849; 3,853 |
| Revocations; reissues | 4,710; 2,040 | 4,597; 2,004 |
| Voters with a ballot refused after a revocation; with a revocation refused after a ballot | 610; 452 | 551; 435 |
| Receipts; statements; permanent refusals | 22,323; 98,106; 38,233 | 21,236; 96,735; 38,577 |
| Checkpoints; signed statuses; the mirror's checkpoints | 14,792; 3,049; 198 | 16,729; 3,291; 270 |
| Failed checks | The batch's order; the mirror's start | The batch's order |

### Results

The ids are those of [the list of promises](../../design/promises.md). A row holds for both runs.

| Promise | Result |
| --- | --- |
| P1, P2, P5 | Held |
| P3 | Not checked: no node cheated. Each shuffle took the whole current list |
| P4 | Held for retries, refusals and the order of entries. Only the two verifiers checked the proofs |
| P6 | Not checked, except that 3 replicas shuffled for the lost mixer and that only the last list was decrypted |
| P7 | Held for the log, where no trustee has two shuffles and none is blamed. What trustees sent was not recorded |
| R1, R2, R3, R5 | Held. No credential reached the limit of 15 reissues |
| R4 | **The order broke** in the batch of 5,000, at 2 and at 5 positions; in the batches of 400 it held. Every row had a true outcome, also after the submitter was killed |
| R6 | Held for the content and the signatures. An export before the close was not tried |
| O1, O3, O4 | Held |
| O2 | Held for the log, and orders after the seal were refused. Shares outside the log were not observed |
| T1 | Held for one slow mixer of 5, which shuffled on its first attempt. No coalition was tried |
| T2 | Not checked |
| T3 | Held for a confirmation. The other two ends of a suspension were not tried |
| V1, V2 | Held with replicas that fail but do not lie. No cache or page was used |
| V3 | Not checked |
| V4 | Held for completeness and resumption; no fork was tried. **The start broke** in the first run: `archive --follow` exited 1 when it started while all replicas were down. The second run did not meet that case, and the code is the same |
| Other pages | Held: restored replicas rejoin, three replicas confirm receipts after the outcome, a following audit ends with the result, and both verifiers agree with the record. The rest was not checked |

The load was low: tens of logged ballots a second, on cores that also started the JVMs. So the check says nothing about speed, overload, the revote limit, power loss, the relay, or decryption in slices.
It repeats a command up to six times while nodes are down; only `participation export` needed that.

### Rehearsals

| Finding | Consequence |
| --- | --- |
| One of two batches of 5,000 was out of order. By reading: without a leader the client sends a run to a follower, whose forwarded entries can overtake each other | Not fixed, because a guarantee needs a state rule. The order still does not depend on the office's list |
| `openapi.yaml` lacked `invalid_content` for a ballot and `already_voted` for a revocation | Added. The checker had lacked the first too |
| The harness interrupted the lease holder without end, so the count never finished | At most three faults of mixers in a count |
| On 3 shared cores a replica needed up to 113 s to rejoin, half of it before its first log line | The check waits 180 s instead of 120 s; this was set before the runs that count |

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
