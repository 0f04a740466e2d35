# An audit in bounded memory, over a network, and from a mirror

**Problem.** An audit of 4,000,000 ballots had 4.0 to 4.4 GiB resident, against a goal of 1 GiB plus 300 bytes a voter, or 2.12 GiB. It had never been timed over a network,
and `archive` could not keep a mirror current.

**Method.** Archives of `ElectionBenchmark`, on 3 AVX-512 vCPUs of a VM whose load average was 25 to 180, so wall times mean little unless a link bounds them. "8 threads" is
`-XX:ActiveProcessorCount=8` on those 3. The network is nginx behind `DelayingProxy`. Every figure is one run. No archive with 40 mixers fitted the disk.

## Memory

Lists were already read in segments, so the heap policy was most of the excess. The rows are cumulative; they also contain the smaller state, which came at the third.

| Change | 4,000,000 voters, 10 mixers | 1,040,000 voters, 20 mixers (goal 1.29 GiB) |
| --- | --- | --- |
| Before, with 8 threads | | 2.88 GiB |
| The nodes' options, with a limit of 70% of 125 GiB | A heap of 8.2 GiB | |
| `G1ExpandByPercentOfAvailable=0`, a young generation of 128 MiB; 3 threads | 2.12 GiB | |
| A limit of 24 GiB; the roll and ballot hashes released at the close; 8 threads | 1.90 GiB | 1.45 GiB |
| `GCTimeRatio=1` instead of 0 | | 1.45, 1.43 GiB |
| Segments of 2^19 and a buffer of 128 chunks, both halved; 2.5% more CPU time | 1.79 GiB by URL; 2.46 with 32 threads | 1.09, 1.17 GiB; 1.61 by URL with 32 threads |
| `MaxHeapFreeRatio=40`, native trimming, and segments of 2^18 for 32 threads | 1.41 GiB by URL; 1.71 with 32 threads | 1.00 GiB; 1.32 by URL with 32 threads and a state file |

The last figure misses the goal by 2%. **The tight heap costs CPU time.** With 1,040,000 voters and 10 mixers, three alternating pairs took 93, 98 and 107 CPU seconds before, and 111, 109 and 114 after.
Side by side, `-Xms2g -Xmn1g` saved 10 and 7 of 107 and 109 s, and `-Xmn256m` nothing. G1 marks almost continuously while the log is read.

**Wrong guesses.** That `GCTimeRatio=1` stops growth: G1 scales its threshold by the heap's size over half its limit, down to 1%, so a large machine inflates a small heap.
That `GCTimeRatio=0` is stronger: G1 replaces it by 12. That growth by one region is harmless: it added 10 MiB for each shuffle.

**Not built.** A hard limit from the roll, which the launcher does not know. A second driver of the equations: the audit still uses the trustees' `VerificationRun`, and only the second verifier is independent of it.

## The network

| 4,000,000 ballots and 10 mixers, 4.83 GB, 40 ms | The log | In all |
| --- | --- | --- |
| Before, 1 Gbit/s | 171 s | Stopped at 194 s |
| After, 1 Gbit/s, bound by 3 cores | 43 s | 128 s |
| After, 300 Mbit/s, whose wire needs 144 s | 38 s | 163 s |

The log took two requests for each 256 entries, on 8 connections: 156 s of round trips. A full bundle is now checked against the tile above it, on 32 connections. Blobs had a window of 16 chunks,
so the link idled during every multiplication. `BlobSequence` now prefetches across blobs, in the order that `BatchChecker` announces; at 300 Mbit/s the proofs took 96 s on a wire that needs 95.
The changes were not timed apart. The link still idles while the roll is checked and during the first step, whose input comes from the state. The sealed list is downloaded twice.

With 40 mixers and 14.9 GB, on 8 idle Zen 5 vCPUs at 1 Gbit/s and 40 ms, `0047c76e` took **155 s** and 1.6 GiB, on a wire that needs 127 s. The archive was in the server's page cache.
A run before it took 222 s, for an unknown cause; the server's disk is a candidate. **Wrong guess:** that the buffer of 128 chunks is too small. The proofs arrive at the link's rate, and 384 chunks were no faster.

`archive` of 0.56 GB took 10.5 s instead of 24.4 through the proxy at 1 Gbit/s, and 19 instead of 41 from Python's server. Of 2.13 GB it took 25.5 s, with 0.32 GiB resident.

## Following

`audit --follow` at `a60e73a1` ran on 8 AVX2 vCPUs beside a count of 4,000,000 ballots and 40 mixers, with a shuffle every 9 to 14 s, and read from the 7 replicas at 1 Gbit/s and 40 ms. It confirmed the result after
15.6 s, with 2,919 CPU seconds and 2.51 GiB, before the last three changes of the table. Its batches had up to five shuffles, and shrank to one at the end.

Each batch closes its run, so the list between two batches is downloaded and multiplied twice. By calculation, a shuffle every 5 s at 1 Gbit/s gives batches of two. That is not measured. Leaving the run open would
save the repetition, but the check `proofs` and the state file would then lag until a later shuffle or a timeout.

A silent replica delayed every poll by up to a minute. Dropping its request would let a fast, stale source hide a slow one, so `CopyPoller` keeps it for a later poll.

`archive --follow` does not stop at the outcome. Recognizing that needs the election's state, and accusations may follow it. It ran beside a demo of 20,000 voters and 7 replicas, with a following audit behind nginx and the proxy.
