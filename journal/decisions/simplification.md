# Merges and deletions before 0.3.0

The second design review estimated that about 1,300 lines could go. The voter-list detectors, the lease policy, the explicit manifest version,
the second verifier's import cycle and `.jqwik-database` were already dealt with. This entry covers the rest, under one rule: no change of behaviour.
The steps below remove 146 shipped lines net. The review expected about 525 from hedging, blob repair and libraries; they gave 34.

| Step | Commit | Shipped lines | All lines |
| --- | --- | --- | --- |
| `BlobReconciler` replaces `BlobReplicator` and `BlobCatchUp`; one test for a complete local blob | `c3bb88d2` | -34 | -34 |
| `NodeConnector` opens pinned clients of node listeners for seven classes | `d403a9e4` | -20 | -20 |
| Three uncalled methods, and eleven that only tests called | `a853c38a` | -94 | -23 |
| Three repeated passages: signature files, final changes, consistency of two checkpoints | `1e33b616` | -29 | -29 |
| An invariant and assertions for each column of `Residue.multiplyInField`, and a test at the operand bound | `e166c4da` | +31 | +87 |
| `SimulationTest` runs 300 seeds and its directed plans on the default rules | `2548f289` | 0 | +1 |

`LinkProbe` and `PeerCheckpoints` now follow an address change during their few seconds of use, as the other five clients did.

The assertions cost nothing measurable. `Point.multiply` took 152, 165 and 169 µs before, and 140, 151 and 183 µs after: the best of 8 rounds of 2,000
in each of three alternating JVMs, on three shared cores. With assertions enabled it took 161 to 168 µs.

## Declined

### One hedging implementation

This was decided by reading; no merged version was built. `ServerPool` and `ReplicaQuery` share an idea, but no rule:

| | `ServerPool` | `ReplicaQuery` |
| --- | --- | --- |
| Serves | Bulk reads and trustees' entries, also from directories | Voters' requests over HTTP |
| Runs on | A blocking thread for each call | Futures and timers, with an injected clock |
| Needs | One valid response | As many agreeing replies as its collector demands |
| Fails | When every server has, or only f silent ones remain | At the deadline, after unlimited retries under a budget |
| Hedge delay | Linear in the calls in flight, and longer after congestion | From the mean latency, exponential after f hedges, under permits |
| Order | By latency and load, or rotating | By attempts and health, with probes of slow replicas |
| Outrun requests | Interrupted once the operation has taken 5 s | Left open |

A common engine could replace only the 60 lines of `callInOrder`, and would need a hook for each row. `TaskGroup` would stay for uploads and probes.
Saving 200 lines means dropping one policy, and then repeating the measurements of slow links, trickling mirrors and casting under overload.

### One class for all blob repair

The seven classes do two things. A replica copies logged blobs into its store: `BlobReconciler` over `RepairingBlobReader`, whose ordered sources are the store and the peers.
A trustee recomputes blobs that a quorum lacks: `BlobProbe`, `LostBlobUploader` and two duties. Mixers do that too, and have no store.
The duties already share their loop. On one thread, a stalled upload of a shuffle would delay the recovery of plaintexts.

### Logback and Caffeine

First use in a fresh JVM with C1 and the serial collector, as short commands run; five alternating runs on three shared cores:

| | Today | Library | Jars |
| --- | --- | --- | --- |
| First log line | 45 to 56 ms (`slf4j-simple`) | 89 to 126 ms (Logback 1.5.38, default configuration) | 0.93 MB |
| First cache entry | 15 to 21 ms (`BoundedCache`) | 63 to 95 ms (Caffeine 3.2.2) | 0.90 MB |

- Logback's `JsonEncoder` has other keys than the documented format, and its `message` is the template. A custom encoder would keep the event record and its construction,
  and add a configuration, in place of the 115 lines of `JsonLogger` and its provider.
- Caffeine evicts by frequency. `Memo` holds a few decoded lists, and the newest ones are needed. With 1,000 new keys in sequence, each followed by lookups of the last
  `maximumSize` keys, 42% of those lookups missed at size 2, 64% at size 4 and 29% at size 47. Eviction by recency misses none.
- `BoundedCache` has 26 lines and one user.

### Other methods that only tests use

A scan of the class files' references found 53 shipped methods and constructors without a shipped caller, of which 39 remain. Most have one of these reasons:

- `testkit` or `benchmarks` needs them as an entry point, such as `Board.open` and `ElectionDay.postponeClose`.
- They need private state, such as `Point.decodeAffine`, or are the plain form that tests compare with, such as `verifyTranscript`.
- Moving them adds lines. `Directories.copyDirectory` has 7, and callers in five modules that share no test jar.

### Other duplicates and long files

The other repeated runs of six or more lines in shipped code are option declarations with different descriptions, field assignments, delegating methods and imports.
One shipped file exceeds 400 lines: `Ceremony`, with 412, which is one state machine.
