# Restarting from summaries of the log

**Problem.** A restarted node read, hashed and checked every entry. With 15,400,000 ballots a replica needed 45 s, so about 130 s at the national size, against a goal of 30.
A mixer also downloaded the roll again, which alone is 13 s at 1 Gbit/s for 50,000,000 voters.

**Method.** `RestartBenchmark` on a synthetic log: 80% turnout, 10% revotes, blocks of 250. Unless stated, 4 vCPUs of an AMD EPYC VM whose load average was 50 to 100 on 32, and a warm page cache.
Times of one build varied by a factor of 1.5, so only large differences mean anything.

| Option | Result |
| --- | --- |
| Periodic snapshots of the tables | Not built. Ballots land on random rows, so each snapshot writes all 5 GB or needs copy-on-write, and the rest of the state needs a second format |
| Tables in mapped files | Not built. Each ballot dirties a page, and a failing disk could change the state of a running node |
| Replay the database on all cores | Not built. It reads 12 GB, and a mixer would keep 271 bytes a ballot |
| **Append a summary of each entry** | Chosen. A ballot is its hash, roll index and ciphertext, 105 bytes. Other entries stay whole and pass through the same fold |

The replay is still linear in the log, but so is loading any snapshot. One `VerifiedLogCache` serves replicas and mixers.

**What it gives up.** No hash binds a summary to its entry, so a CRC-32C replaces the mixer's Merkle check of each file. A replica takes a file only if its database has a block end with the same root, and
deletes the cache when it adopts another's disk. It no longer hashes old blocks at a start. RocksDB's checksums are still verified; damage that passes them stops the replica when it is read, and deletes the cache so that the next start finds it.

| Step, with 4,400,000 ballots | A mixer's replay |
| --- | --- |
| Summaries as objects, through the ballot box | 2.6 to 3.2 s |
| Together: summaries as views, first ballots copied straight into their rows, ephemeral keys indexed at the end on all cores, fingerprints inserted in batches | 1.4 s |

By the profile of the first row, the index was 18% of the replaying thread, revotes 24% and decoding 9%.

| 15,400,000 ballots on a roll of 17,500,000 | From the JVM's start |
| --- | --- |
| Replica without the cache, which is the former path plus writing the cache | 45 s, once |
| Replica | 8.9 and 9.5 s; 15.4 s after its files were evicted from the guest's page cache |
| Mixer | 4.6 and 5.0 s; 4.6 s after the eviction. Hashing the input adds 1.0 to 1.2 s |

**Wrong guesses.** That the replay would be all of a replica's start: RocksDB's `verifyChecksum` uses one thread, and opening 1.2 GB took 1.3 to 4 s. Tables are now verified in parallel; that change was not timed by itself.
That skipping lookups would make the synthetic fill fast enough to restart the full size in one short run: it gained a fifth, and was removed.

## At the national size

In the run of 40,000,000 ballots on a roll of 50,000,000, each node was killed once near the end of voting. They shared 16 vCPUs with the driver. The times come from their logs, from the kill on.

| Node | Entries replayed | Replay | Then |
| --- | --- | --- | --- |
| Replica | 39,911,278 | 7.9 s | Voting at 14.1 s, serving at 19.0 s |
| Mixer | 39,007,672 | 5.6 s | Following the board at 14.5 s, warmed up at 20.8 s |

The replica's last 4.8 s are probably the check of the roll's blob, which reads 1.65 GB on one thread; that was not profiled. No node was restarted after the close at this size.
Casting, in intervals of 200 s from 3,900,000 ballots on, ran at 17,200 to 19,000 a second up to 25,500,000, and at 25,000 to 26,400 from there to 35,800,000. Other work on the machine varied meanwhile.

## Casting as the log grows

One fill reached 36,000,000 voters before its time limit, on shared cores and without fsync. A block of 250 is looked up, applied, stored and summarized.

| Voters, in millions | 4 | 8 | 12 | 16 | 20 | 24 | 28 | 32 | 36 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Median, ms | 0.80 | 0.82 | 0.87 | 0.92 | 1.09 | 1.18 | 1.07 | 1.47 | 1.21 |
| Maximum, ms | 38 | 15 | 15 | 16 | 21 | 26 | 526 | 28 | 624 |

The median grows by half, to 5 µs a ballot, beside about 20 for its proofs. The ephemeral keys' chains lengthen with the turnout, and the machine's load varied too. No collection paused for more than 31 ms.
The cause of the two long blocks is unknown; the shared disk was taking 70 MB/s from this run alone, and a fill of 4,000,000 had one of 589 ms as well.

## A mixer with an empty disk

On separate machines one needed 160 s for 4,040,000 entries, with one core busy. About four bundles were in flight, which at 40 ms is the 25,000 entries a second that it reached.
The harness below was not kept: seven data services on loopback, one silent, each tile delayed by 40 ms, and 800,000 real ballots, 95% of them revotes. Each row is the second and third run in one JVM.

| Change | Entries a second |
| --- | --- |
| A buffer of 256 bundles, with 16 requests in flight | 66,000 and 70,000 |
| 64 requests; decoding and hashing on all cores | 71,000 and 80,000 |
| `VerificationPipeline` applies one batch while the next is verified | 90,000 and 100,000 |

That is the limit of four busy cores at 30 µs a ballot. A JVM's first run reached 45,000 to 53,000, while it compiled the kernels. An empty replica still fetches one response of 4,096 entries at a time.
