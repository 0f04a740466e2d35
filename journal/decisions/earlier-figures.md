# Figures that left the manual

The manual keeps one short table for each of today's figures. This is the longer text that it replaced. Casting, power loss and the other commands were measured on release 0.1.0 and not repeated.

## Casting

Time from a ballot's scheduled send to its verified receipt, under an open-loop load over HTTPS. Seven replicas and the load
generator each had a VM with 8 Zen 5 vCPUs, 1 Gbit/s and round trips of 40 ms; the one mixer had 5 vCPUs. "LAN" is the same
without the added delay. The network is tunnelled and the hosts are shared. The generator keeps its connections, so voters'
TLS handshakes are not included.

    mvn -q -pl benchmarks -am -DskipTests package
    java @scripts/jvm.options -cp 'benchmarks/target/*' org.mixvote.benchmarks.casting.CastingBenchmark DIR 5400000 \
      rate=2500,fill=3700000,await-commitments,rate=30000,rate=2500,outage,storm=2500,overload,failover,receipts addresses.json

Without an addresses file, the benchmark starts the nodes on this machine. Ranges are over the phases of two runs, with rolls
of 5,400,000 and 4,600,000 voters. The first had the default JVM options, before nodes grew their heaps at the start. The second
gave the replicas `-Xms12g -XX:+AlwaysPreTouch -XX:MaxNewSize=512m`. Unless a row says otherwise, a phase offers 2,500 new ballots
a second for 10 s, with at least 4,000,000 logged.

| p99 | Phases | Measured |
| --- | --- | --- |
| Steady state; the median is 203–211 ms | 8 | 247–266 ms |
| On a LAN | 4 | 88–159 ms |
| With 25,000 retries and lookups a second | 2 | 283–290 ms |
| The same with 7,500 new ballots a second for 30 s; no ballot was refused | 1 | 311 ms |
| Starting just after the leader is killed | 1 | 291 ms |
| While an empty replica catches up, which took 145 s | 1 | 263 ms |
| Just after replicas have restarted or caught up | 2 | 772–795 ms |
| Empty log, new JVMs, precomputation running: first 10 s | 2 | 1,731 and 473 ms |
| The same, 10 to 20 s | 2 | 1,073 and 260 ms |
| The same, 20 to 30 s | 2 | 268 and 259 ms |
| 25,000 a second, from 2,450,000 to 3,450,000 logged | 3 | 548–1,009 ms |
| 30,000 a second, from 2,950,000 to 3,700,000 logged | 2 | 746–749 ms |

| Other figures | Measured |
| --- | --- |
| Receipts again after a partition of three replicas heals | 1.3 s, once |
| Receipts again after three killed replicas are restarted, with 4,200,000 ballots | 11.0 and 13.8 s in the second run |
| Receipt check with 5,000,000 ballots, on open connections: median and p99 of 100 | 46 and 71 ms; 6 and 29 ms on a LAN |
| Peak resident memory of any server until the close | 12.4 and 13.1 GiB |

Offered 60,000 ballots a second for 10 s, the board saved all 600,000 in 19.4 s. It refused 87,817 requests on the way, which
the saturated generator saw after 3.5 s at p99, and the next phase had a p99 of 301 ms.

The generator verified every receipt. The second run ended by checking that each replica had logged its 4,299,799 ballots
once; the first ran out of voters in its last phase, before that check.

## Restarts

`RestartBenchmark` stores a synthetic log with 10% revotes, and times what a restarted node does with it. It uses no network and verifies no proof.

    java @scripts/jvm.options @scripts/linux.options @scripts/node.options -cp 'benchmarks/target/*' \
      org.mixvote.benchmarks.log.RestartBenchmark fill DIR 17500000 14000000     # then: replica DIR, mixer DIR

| 14,000,000 voters on a roll of 17,500,000; 4 busy AMD EPYC vCPUs, two runs | Start to current state | Live heap | Disk |
| --- | --- | --- | --- |
| Replica | 8.9 and 9.5 s | 2.6 GB | 388 bytes a ballot |
| Mixer | 4.6 and 5.0 s | 2.3 GB; 1.1 after the close | 105 bytes a ballot |

## Power loss

All seven replicas lost power, and with it their unsynced writes, at the same moment, twice in each of two elections. **No receipt
was missing, and both audited tallies equalled the workload's.** Each replica was restarted with `replica run` alone, voted again as
an intact disk, and recomputed its damaged cache files.

The command was `./mixvote demo --voters 50000 --rate 600 --mixers 1 --addresses FILE`, with each node on a VM of 2 vCPUs and no
added delay. The VMs' disks drop unsynced writes, but never tear a 4 KiB block, and any fsync also saves all creations and renames.

| Power lost | Receipts checked | Delay |
| --- | --- | --- |
| Twice during voting | 52,454 | No receipts for 9.4 and 7.4 s, with restarts after about 1 s |
| During voting, for 37 s, and during the shuffle's upload | 52,527 | The upload stalled until its lease expired, and the mixer's second attempt succeeded: close-to-tally was 34 s instead of 8 s |

These runs had no keep-alive probes. With them, the mixer kept its first lease in [two such elections](../bugs/network/dead-connections.md)
whose replicas shared one VM.

## One mixing step

    ./mixvote benchmark --ballots N --threads T [--shuffle-proof terelius-wikstrom]

A step is one shuffle, proved and verified by itself, with its commitment if the proof has one. Its cost is the whole process's CPU time, including
generators, encoding, hashing and garbage collection, after warm-up runs on other ballots. Figures are microseconds per ballot on 4 vCPUs of a shared
AMD EPYC machine; ranges cover three alternating runs of `298ebc85`.

| Proof | Vectors | Ballots | `precompute` | `verify_commitment` | `shuffle` | `verify_shuffle` | Step | `decryption_share` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Bayer-Groth | AVX-512 | 4,000,000 | 2.0-2.3 | 0 | 5.7-7.3 | 4.2-5.1 | 12-15 | 10-11 |
| Terelius-Wikström | AVX-512 | 4,000,000 | 9.9-10.7 | 5.4-6.9 | 2.0-2.2 | 4.9-6.7 | 22-26 | 10-12 |
| Bayer-Groth | `-XX:UseAVX=2` | 500,000 | 5.0-5.3 | 0 | 13-16 | 9-12 | 27-33 | 22-29 |
| Terelius-Wikström | `-XX:UseAVX=2` | 500,000 | 17-20 | 11-13 | 4.0-4.4 | 11-13 | 43-51 | 21-26 |

[The journal](bayer-groth-speed.md) has the profile. On another VM, with 8 Zen 5 vCPUs, a Terelius-Wikström step of 1,000,000 ballots took 34-38 µs.
Between those runs, Verificatum 3.1.0 with its native P-256 library took 1,820-2,360 µs a ballot for `vmn -shuffle` and `vmnv -shuffle` of 50,000 ballots.
Its figure includes starting its JVMs, and ours does not.

## A whole election's cryptography

    mvn -pl benchmarks -am -DskipTests package
    java @scripts/jvm.options -Xms6g -Xmx6g -cp 'benchmarks/target/*' \
      org.mixvote.benchmarks.election.ElectionBenchmark 500000 10 ARCHIVE_DIRECTORY [terelius-wikstrom]

One process proves and verifies each shuffle by itself, decrypts, compares the tally with the votes, prints each phase's time and writes an archive
for `mixvote audit`. On the same 4 vCPUs, one run with these 500,000 ballots and 10 mixers took 66 s, and its archive has 0.6 GB.

## Audit

**A cold audit of 4,000,000 ballots and 40 shuffles took 127 s on 8 Zen 5 vCPUs at `5ee886a`, with 1.4 GiB resident.** It ran once, on an `ElectionBenchmark` archive of 14.9 GB without revotes. From nginx through `DelayingProxy`, at 1 Gbit/s and 40 ms, it took 222 s.
On 8 AVX2 vCPUs, the 42 shuffles of the [run with faults](full-size-faults.md) took about 425 s from its replicas.

    MIXVOTE_JAVA_OPTIONS=-XX:MaxRAM=8g taskset -c 0-7 ./mixvote audit ARCHIVE_DIRECTORY --election-id HEX

The archive was evicted from the page cache first. The option sizes the heap as on a machine of 8 GiB; the machine had more.

With the Terelius-Wikström proof, an archive of that size from `ElectionBenchmark` has 47.8 GB. Its audit took 567 s and 6.0 GiB on 8 AVX2 vCPUs (EPYC family 25) in one
run, and 776 and 816 s beside three other audits.

These ran once each, on 3 AVX-512 vCPUs of a busy VM:

| An `ElectionBenchmark` archive of 4,000,000 ballots and 10 mixers, 4.8 GB | Result |
| --- | --- |
| By URL from nginx, with `-XX:ActiveProcessorCount=8` | 1.4 GiB resident |
| From the directory, with `-XX:ActiveProcessorCount=32` | 1.7 GiB resident |
| By URL through `DelayingProxy` of `benchmarks`, at 40 ms and 300 Mbit/s | 163 s, on a link that needs 144 s |

`audit --follow` confirmed a full-size count 15.6 s after its result, in one run at `a60e73a`. It read from the 7 replicas at 1 Gbit/s and 40 ms, on 8 AVX2 vCPUs, and a shuffle came every 9 to 14 s.

## Officials and registrars

`benchmarks/time_officials.py ./mixvote VOTER_COUNT DIR` with two registrars, one replica on loopback and 3 cores' threads, one to four runs each.
The figures are **CPU seconds** of whole commands on a shared AMD EPYC machine, whose load changed them by up to a half. The first four commands keep about two cores busy.
Peak memory is at 40,000,000 voters, with a heap limit of 6 GiB, or 3 to 4 GiB for `participation`.

| Command | 400,000 voters | 4,000,000 | 40,000,000 | Peak memory |
| --- | --- | --- | --- | --- |
| `election check-voters` | 42 | 202 | Not measured; `import` does the same work | |
| `registrar import` | 41 | 152–223 | 1,608, in 16 minutes | 6.1 GiB |
| `registrar issue` | 13–16 | 31–49 | 216–226 | 3.2 GiB |
| `registrar sign` | 20–22 | 33–52 | 220–254 | 4.7 GiB |
| `election manifest` | 3 | 2–4 | 5 | 2.1 GiB |
| `registrar letters --format csv`, for a tenth of the voters at 270 bytes each | 7 | 19 | 62 | 2.7 GiB |
| `registrar letters` as `html` or `large-print`, for a hundredth at 6.6 KB each, a third of them from a translation file | 7 | 19–21 | 62–68 | 1.6 GiB |
| `registrar find` | 4 | 9 | 24 | 1.3 GiB |
| Each step of `reissue` | 3–5 | 5–7 | 3–11 | 1.6 GiB |
| `change-roll check`; `sign`; `report`; `letters`, for 10,000 reissues and 10,000 revocations | 6; 15; 9; 16 | 12; 19; 16; 18 | 35; 51; 39; 19 | 3.8 GiB |
| `change-roll submit`, which waits 20 to 60 s for the replica | 12 | 11 | 11 | 0.9 GiB |
| `participation export`, without verifying any ballot | 27 | 45–47 | 121–123 | 2.2 GiB |
| `participation check`, with envelopes for a quarter of the voters | 6 | 21 | 142 | 2.3 GiB |
| `replica init --from` | 4 | 7 | Not measured | |
| `election preview`, `draft`, `translation-template` and `addresses`; each step of a court order | 1–3 | 2–3 | 1–4 | 0.2 GiB |

`benchmarks/time_dress_rehearsal.py`, once each, in wall time on the same machine's 32 shared cores:

| Run | Result |
| --- | --- |
| 400,000 voters, `--replicas 7 --mixers 4 --changes`: the 20,000 changes while 2,500 voters a second cast | 25 s for a registrar's four commands, and 30 s for `submit`. Casts took 62 ms at the median and 3.2 s at p99 |
| 4,000,000 voters, `--replicas 1 --mixers 1 --rate 25000`, which is above that replica's capacity | Encryption 17 s, casting 254 s, and 63 s from the close to the tally, most of that on 3 cores |
| `export deposit` of that election, on 3 cores | 124 s and 1.3 GiB, for 1.9 GB in 33,573 files |

A rehearsal starts at its full rate, so its p99 is that of [the first 20 s](office-at-national-size.md#the-dress-rehearsals-p99), while the nodes' JVMs compile.

## Other commands

Wall times of whole commands with the default options, on VMs with 8 Zen 5 vCPUs and a warm page cache. `vote`, `receipt check`
and `status` are bound by [the JVM's start](command-start-up.md). They and `page verify` ran
against `demo --interactive --voters 10 --mixers 1` on loopback, half of the time on 2 vCPUs.

| Command | Runs of each | Time |
| --- | --- | --- |
| `vote` | 10 | 1.3–2.0 s |
| `receipt check`, `status` | 10 | 1.1–1.8 s |
| `page verify` | 10 | 0.8–1.2 s |
| `page hash` | 3 | 0.4–0.5 s |
| `receipt verify-evidence`, on the files of [the fixture](../../fixtures/0.1.0/README.md) | 3 | 0.7–0.9 s |
| `replica recover` without `--adopt-copy`, on the same | 3 | 1.2–1.7 s |
| `keygen`, `key check` | 3 | 0.8–1.6 s |
| The same with an encrypted key, and `key passphrase` | 3 | 1.6–2.2 s |

These ran twice at each size. The archives, of 55 and 542 MiB, came from demos with 5 mixers.

| Command | Voters | Time | With ten times the voters |
| --- | --- | --- | --- |
| `election show`, `mixer init` | 400,000 | 1.3–1.6 s | 1.2–1.4 s |
| `replica init` | 400,000 | 1.7–1.8 s | 1.8–2.1 s |
| `preflight` of either role, with no peer running | 400,000 | 11 s | 9.4–11 s |
| `archive` from the JDK's `jwebserver` on loopback | 20,000 | 4.4–5.2 s | 14–15 s |
| `archive` from `python3 -m http.server`, whose listen queue overflows | 20,000 | 3.6–3.7 s | 60–66 s |
| `audit`, `export result` | 20,000 | 5.4–5.9 s | 12–13 s |
| `export verificatum` | 20,000 | 5.8–5.9 s | 15 s |

None had over 1.7 GiB resident. Each archive's copy equalled its source, and each tally the workload's. `vmnv` was not run on these
exports. At 4,000,000 voters the replica's `preflight` reported that the VM's disk was too small.

## Demos

    ./mixvote demo --voters N --json

The release `240f5e81` and `877b7c96` ran alternately, three times each, with 7 replicas and 5 mixers on one otherwise idle VM of 32 AMD EPYC vCPUs
(family 25, AVX2 only). Every run passed its checks, and is listed in its order.

| Voters | Figure | `240f5e81` | `877b7c96` |
| --- | --- | --- | --- |
| 10,000 | Close-to-tally, s | 4.9, 4.4, 4.1 | 4.3, 4.3, 4.1 |
| | Cast p50, ms | 477, 361, 224 | 274, 141, 191 |
| | Cast p99, ms | 927, 1,007, 707 | 1,046, 846, 825 |
| | Whole demo, s | 37, 33, 31 | 32, 30, 31 |
| 100,000 | Close-to-tally, s | 13.3, 13.4, 12.3 | 10.5, 10.0, 10.1 |
| | Cast p50, ms | 41, 39, 36 | 40, 38, 37 |
| | Cast p99, ms | 646, 248, 287 | 401, 302, 420 |
| | Whole demo, s | 113, 109, 103 | 88, 84, 85 |

The p99 falls in the first seconds of casting, while the JVMs compile ([the profile](small-elections.md#where-the-time-goes)).
With release 0.1.0, the default demo took up to 144 s and 5.5 GiB on 2 Zen 5 vCPUs, and up to 47 s on 8.
