# 40,000,000 ballots on one machine

**Question.** Does an election with a roll of 50,000,000 reach an exact, audited tally, and does any phase grow more than elevenfold from a tenth of that size?

`benchmarks/national_run.py` ran once at each size on `87df06ac`: a driver, a replica and a mixer on the same 16 Zen 5 vCPUs, with 1% revotes. Unrelated work loaded the machine's other 16.
**Both tallies were exact, in the driver's audit and in a separate one by URL, and no receipt was missing. Decoding the input, shuffling, proving and the driver's audit exceed the ratio.**
The driver derives both registrars' credentials in its own process, without a voter list or letters.

Each cell has the small run's figure, and then the large one's. CPU time is that of all processes in the interval. Italic rows lie within the row above them, and overlap.

| Phase | Seconds | Ratio | CPU s | Replica, resident GiB | Mixer | Driver or audit | Disk GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Credentials | 15.2; 153 | 10.1 | 187; 1,623 | | | 3.2; 12.0 | 0.1; 2.5 |
| Init and start | 21.6; 85 | 3.9 | 55; 222 | 4.9; 36.9 | 4.3; 36.4 | 3.3; 12.3 | 0.4; 5.9 |
| Ceremony and precomputation | 3.3; 9.5 | 2.8 | 38; 90 | 5.0; 37.1 | 4.4; 36.5 | 3.3; 11.6 | 0.5; 5.0 |
| Encrypting the ballots | 18.2; 150 | 8.3 | 228; 1,892 | 5.0; 37.1 | 4.5; 36.6 | 4.6; 24.4 | 1.6; 15.7 |
| Casting | 187; 2,042 | 10.9 | 1,577; 15,613 | 6.1; 37.6 | 4.6; 36.7 | 4.7; 24.4 | 3.6; 35.7 |
| *Mixer killed, until ready* | 12.1; 20.9 | 1.7 | | | 2.0; 7.6 | | |
| *Replica killed, until a new ballot* | 5.5; 19.6 | 3.6 | | 1.8; 9.0 | | | |
| Close-to-tally | 20.1; 207 | 10.3 | 302; 2,994 | 5.1; 31.0 | 4.1; 32.2 | 4.6; 17.7 | 3.6; 29.6 |
| *The replica decodes the input* | 1.7; 19.4 | **11.7** | 24; 282 | 4.2; 15.8 | | | |
| *The mixer does* | 2.3; 27.9 | **12.4** | 29; 352 | | 3.0; 19.1 | | |
| *Shuffle* | 2.1; 31.9 | **15.0** | 24; 376 | 4.2; 15.8 | 3.1; 20.7 | | |
| *Proof* | 3.1; 42.6 | **13.8** | 43; 610 | 4.3; 22.2 | 4.1; 27.6 | | |
| *The mixer's verification* | 3.8; 38.1 | 10.0 | 56; 589 | 5.0; 24.5 | 4.1; 28.4 | | |
| *Decryption and combination* | 9.6; 92 | 9.6 | 145; 1,396 | 5.0; 31.0 | 4.1; 32.2 | | |
| Checking every receipt | 10.4; 104 | 10.0 | 35; 343 | 5.1; 31.1 | | 3.6; 7.8 | |
| The driver's audit | 21.0; 247 | **11.8** | 196; 1,964 | 5.1; 31.1 | | 4.1; 13.8 | |
| Audit by URL | 28.2; 269 | 9.5 | 252; 2,085 | 5.1; 31.1 | | 2.2; 10.3 | 3.0; 29.6 |

No process's memory grew more than 8.4-fold, and no node had a full collection. Before its restart a node's memory is the heap that it touched at the start. The driver's includes up to 10 GiB of mapped ballots.
Writing the workload, in Python, took 9 and 162 s. Two minutes into casting, `jcmd` set the driver's `MaxHeapFreeRatio` to 25 and ran a collection, which cut its heap from 15 to 6.4 GiB. The script now passes that option, which is untested at this size.

| Millions logged | 4 | 8 | 12 | 16 | 20 | 24 | 28 | 32 | 36 | 40, with both restarts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Thousand casts a second | 19.6 | 18.4 | 18.8 | 17.9 | 18.2 | 17.1 | 20.5 | 26.7 | 26.8 | 18.8 |

The fastest millions were late ones, so the log's size is not what moved the rate. The load on the other cores is the likely cause.

## Where the time goes

With one node of each role there is no tail.

- **The count** kept 90% of the cores busy, so its CPU time bounds it at 187 s. Only less arithmetic helps.
- **Casting** kept 48% busy, for a limit of 976 s. The replica's consensus thread ran for 72% of the time, and also waits for its fsyncs. It checks each ballot against the state at submission, in the block's
  construction and when applying the block; speculation is 35% of its samples, and completing the clients' futures 21%.
- **The audit** kept 48% busy, and was not profiled.
- **The ratios above 11 are unexplained.** The intervals' CPU time grew as much, so the nodes did not wait. Candidates are cache misses in the permutation, page faults while the restarted nodes' heaps grew by 22 GiB each,
  the other node's work in the interval, and the neighbours' load. A small run of `fb02f87d`, on busier cores, needed 3.1 s to shuffle and 4.1 s to prove.

## Changes to the driver

| Problem | Change | Gain by itself |
| --- | --- | --- |
| Receipts were checked at 4,300 a second. Replaced ballots were looked up in lockstep groups of 32 receipts, so with 10% revotes nearly every group cost a round trip | A sliding window, and no second parse of each receipt | 165,000 receipts from 7 replicas behind a 40 ms proxy, all on 5 cores: 38.2 to 9.0 s, once each |
| The check read receipts back from the history, of 2.2 KB a ballot | Each is verified on arrival, and leaves 40 bytes; `--no-history` omits the file | About 90 GB of disk, calculated |
| One event loop served the only replica's connections, and was 93% busy | Four clients for a single replica | 12,400 to about 15,000 casts a second |
| A single replica's step took 512 submissions and decided a block, with its fsyncs | 4,096 without peers | 15,000 to between 22,000 and 28,000, together with the next row and on a machine of varying load |
| With 16,000 casts in flight, revotes starved behind first ballots, and 1,700 requests a second were refused | 8,192 for each replica | No refusals |

**Wrong guess:** that the driver alone limited casting. Removing its bottleneck gained a fifth.

**Not built.** Streaming the workload and encrypting during the load. Packed columns need about 5 GiB at this size, and the ballots' file is released after the last row.

## The extrapolation

A shuffle with its proof has 84 bytes a ballot, so 40 of them need 18 minutes at 1 Gbit/s. On [separate machines](national-separate-machines.md), an output of 14,000,000 ballots crossed the relay in 8.9 s, and its proof in 4 s.
In series and scaled to 40,000,000, that is 37 s a step, or 24.6 minutes. A step of 5.8 s for 4,000,000 on 8 Zen 5 vCPUs gives 19 to 29 s on 32, if they are three times as fast and it grows 10- to 15-fold, which is below the transfers.
The first output and decryption add about 1.5 minutes. No election has run on 32 cores a node, or with 40 mixers at this size.
