# Casting speed

**Problem.** Receipts must take 250 ms at p99 with 2,500 ballots/s and 40 ms round trips. The baseline demo took seconds.

**On one 32-core machine** (Zen 3, `CastingBenchmark` with 300,000 ballots logged, one run each), the change was a cache of
Merkle nodes: a receipt and its consistency proof read about 40 nodes from RocksDB.

| | Before | With the cache |
| --- | --- | --- |
| CPU of one replica's receipt threads at about 9,000 ballots/s | 45% of a core | under 8% |
| Time to answer 250,000 retries and lookups offered over 10 s | 13.5 s | 10.6 s |
| p99 at 2,500/s | 395 ms | 1,492 ms |

The last row is noise: seven replicas that precompute for 1,700,000 voters kept the load average at 60 to 80.

**Question for separate machines.** What is the latency when each replica has its own 8 cores, 1 Gbit/s and 40 ms round
trips? Seven replicas, one mixer and one load generator are the smallest cluster that answers this. The first answer was a p99 of
255 ms, 120 ms on a LAN, 1.5 s in the first 10 s, and 15,000 ballots/s within 1 s. Before that run the minimum block interval went from 50 to 25 ms; that
change was not measured by itself.

## Roofline

At 20 ms a hop, a ballot crosses seven: to a replica, to the leader, three of consensus, the checkpoint signatures and the
reply. It also waits up to three more for the block in progress. So p99 cannot be below 200 ms, or the median below 170 ms.
We are about 50 and 35 ms above that: three proof checks, three fsyncs a height, and the tunnel.

The leader sends six copies of 269 bytes, so 1 Gbit/s carries 77,000 ballots/s. The board saturated at about 31,000; we did not
establish whether the board or the single generator was the limit. Current figures are in
[docs/performance.md](../../docs/performance.md).

## Changes

Runs A and B were tuning runs with 2,200,000 voters and a sampling profiler; C and D are the published ones. A run needs
nine machines, so most changes have evidence from a profile or a log, and no run of their own.

| Change | First in | Evidence for this change alone |
| --- | --- | --- |
| Entries in pages of 16; no stored Merkle nodes below a page; a packed cache of verified ballots | A | None. With all of A, the LAN p99 was 67–90 ms against 120 |
| Precomputation gets a quarter of the workers while polls are open; casting warm-up | A | None: the first 30 s still had a p99 of 984–1,587 ms |
| Leaf index in memory | B | In A, RocksDB lookups were 30% of the leader's consensus thread; they are absent from B's profile |
| Blob transfers limited while polls are open, together with `-XX:MaxNewSize=192m` | B | Medians of the first 30 s fell from 963, 631 and 308 ms to 228, 215 and 215 ms. A's had fallen when the uploads ended |
| Previews, and proposals as bitmaps | B | None: A and B both saturated at 16,000/s |
| Shared HTTP/2 flushes; the generator sends bursts and has a touched heap; measured after precomputation | C | Saturation rose from 16,000 to 31,000/s, also during precomputation |
| A touched heap and `-XX:MaxNewSize=512m` | D | First 10 s: 1,731 to 473 ms. In C, collections paused for 0.5–1.8 s while the heap grew |
| Replay: overlapped cache misses, no second hash | D | Restart to receipts: 13.0–15.2 s before, 11.0–13.8 s after; the hosts vary by as much |
| All ballots sent to the leader (phase `leader-only`) | D | p99 230 ms against 247–253, median 183 against 203 |

Preferring the leader meets the goal, but is not shipped: every voter's TLS handshake would land on one machine, which the
benchmark does not measure, and that machine would see every voter's address.

Previews come from the leader, not from each ballot's origin. On one TCP connection both ends know what has been sent, so a
proposal never names a missing entry. With origins as senders, one that lies about its broadcast would add a round trip to
every block. Larger blocks and more threads for consensus were not tried: at 30,000/s the latency implies blocks below the limit.

## Wrong guesses

- That the consensus thread bounded the rate. Halving its work changed nothing. The generator's tunnel took 80% of a core for
  a packet a request, its round trips reached 250 ms, and its collections paused for up to 0.5 s. The earlier 15,000/s may have
  been the generator's limit too, so the gain of previews is unproven.
- That cold code made the first 30 s slow. Links full of commitments and first touches of memory mattered more.
- That reading made replay slow. With reads on other threads it still took 10 s for 4,300,000 ballots: 3.2 s waiting for roll
  keys, 1.9 s decoding and hashing, 1.3 s in the Merkle frontier and 1.2 s on fingerprints.
- That a small young generation would shorten a restart: 13.2–15.5 s or more, against 8.7–14.9 s. Growing the heap first made it 29–45 s
  against 14–21 s with 5,400,000 ballots, so a restart after the opening skips that.

**Not tried.** A snapshot of the election state, which is what a restart within 10 s needs. A warm-up after a restart.
