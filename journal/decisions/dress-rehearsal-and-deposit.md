# A dress rehearsal, and a deposit for a court

## The dress rehearsal

**Problem.** `rehearse --addresses` made every node's key on the driver, so operators could not rehearse their own set-up under load.

| Decision | Alternative | Why |
| --- | --- | --- |
| The driver holds registrar keys only, and follows the board's times | Let it open and close with replica keys | Those are the keys that operators must keep. A quorum can still close early with `postpone` |
| One registrar directory for all keys | A directory for each key | All registrars have the same assignment hash, or none would have signed the roll |
| A row is late if the board says so | The workload's `close_time_ms` | Operators may close at any moment. The cost: a false `polls_closed` would show only as a warning |
| Ballots are made durable before the first cast, and a resumed run sends all of them again | Record progress, and skip saved rows | The board answers a saved ballot with its receipt, also after the outcome, so there is one code path. The cost: a resumed run takes the whole duration again |
| The generated workload is seeded by the election id, and the ballots file is named by the rows' hash | Keep a copy of the workload | A question with the id `voter` cannot be written to `votes.csv` |
| The link rate travels in the node's health report | A probe from the driver | Node listeners accept only trustees' keys |
| `--measure-link` below 500,000 voters | Probe in every rehearsal | Every demo and fault scenario is a rehearsal, and a probe moves 512 MiB for each mixer |

Generated revotes keep twice the revote interval: the board delays a burst, and that delay would count as latency.

**Trial.** From the package and the manual: 4 replicas, 4 mixers and the driver on 3 shared cores, over loopback, with 20,000 voters at 400 a second. The driver got SIGKILL
after about 7,600 ballots; the same command resumed, three operators closed early, and the tally matched: 20,000 counted, 363 replaced, none missing. Steps took 0.3 to 0.4 s.
The four mixers' link rates were 692 to 3,236 Mbit/s on one loopback device; the two low ones probed in the same second. A rate is therefore a lower bound.
The first report called every replica `absent`, the status's word for a trustee that never asked for a lease; it now says `no_lease`.

## The deposit

**Problem.** An archive must hold no foreign file, so adding the certificate made it fail its audit.

The archive is a subdirectory, so that no verifier's rule changes. The audit reads the copy, not the source. `SHA256SUMS` needs only `sha256sum`, and its hash covers the deposit.
The whole manual is copied, because the specification links into it. Node.js is an attachment and no default: its build depends on the court's machine.

The command does not run the second verifier, which needs Node.js and, extrapolated, 26 CPU hours at full size. That verifier does not read `result/`, so a person compares the totals;
`audit --result` does it mechanically.

**Trial.** The same election: SIGKILL during the blobs, then the same command, 6.4 s with 287 MB of attachments. A copy in an empty network namespace, with an empty environment,
passed `sha256sum --check` and `node verify.mjs` in 33 s on 3 cores.

## At 400,000 voters

One run, with the same 9 processes on 3 shared cores, at 1,500 rows a second. 

| Encryption | Casting | Close to tally | Receipts, archive and audit | Steps | `export deposit` from that archive |
| --- | --- | --- | --- | --- | --- |
| 42 s | 288 s | 90 s | about 35 s | 10.9 to 15.6 s | 18 s, for 290 MB in 3,655 files |

The tally matched, and no receipt was missing. The cast latency was 116 ms at the median but 54 s at p99; [cold JVMs](office-at-national-size.md#the-dress-rehearsals-p99) give that pattern.
The encryption printed nothing for its 42 s, and now reports its progress.
