# Slow leaders and round timeouts

**Problem.** The timeout was three times the last height's duration, so a slow leader raised it and stayed. Followers that could not reach
the leader waited 2 s. Above 4 s the timeout grew by 500 ms in seven rounds, so a slow board hardly recovered.

| Option, analysed on paper | Outcome |
| --- | --- |
| Aardvark: demand rising throughput, and so rotate all the time | Not built: the voters set the throughput, and its fall says nothing about the leader |
| Prime: compare the leader's turnaround with measured round trips | Chosen, with fsyncs added. Both papers are cited from memory; their texts were not at hand |
| Only a tighter round timer | A leader whose block is prepared, but decided in round 1, leads again |
| Double the timeout by round number, as in IBFT | Rounds that end early inflate it, and two faulty leaders make a disturbance up to eight times as long. Growth by half of the elapsed time gives 3.4 |
| Depose at 2f + 1 suspicions | A faulty leader could delay four honest followers |

Probes do not show every cause of slowness, so limits also follow the (f + 1)-th slowest recent leader. That record expires after two
minutes whatever happens, or a faulty leader could keep it. A board that stays slower than its probes therefore tries a few leaders that often.

**Simulated**, one seed: p99 in ms from submission to receipt at a replica, with 40 ms round trips, over 25 s from the fault's start. Clients
avoid replicas that say they are slow, in both columns, and never hedge. No CPU time is simulated, and real machines were not measured.

| Fault | Before | After | After the first 5 s | Leader changes before; after |
| --- | --- | --- | --- | --- |
| Healthy | 234 | 237 | 237 | 0; 0 |
| Leader's fsync takes 45 ms | 484 | 438 | 420 | 0; 1 |
| Leader's fsync takes 150 ms | 1,034 | 643 | 241 | 0; 1 |
| Leader's fsync takes 450 ms | 762 | 668 | 239 | 1; 1 |
| Leader's delay grows to 900 ms | 2,639 | 624 | 240 | 0; 1 |
| Leader has 25 Mbit/s | 9,685 | 942 | 245 | 1; 1 |
| Leader has 10 Mbit/s | 1,124 | 949 | 278 | 1; 1 |
| Two followers cannot reach the leader | 2,420 | 341 | 332 | 0; 0 |
| Two followers add 300 ms | 487 | 483 | 257 | 0; 0 |
| Two followers have 10 Mbit/s | 307 | 308 | 309 | 0; 0 |
| Leader's proposals +64 ms | 429 | 413 | 393 | 0; 1 |
| Leader's proposals +96 ms | 575 | 460 | 234 | 0; 1 |
| Leader's proposals +400 ms | 1,682 | 794 | 234 | 0; 1 |
| All fsyncs take 300 ms and all links add 1,700 ms | 29,198 | 16,120 | 16,120 | 7; 1 |
| All rounds +300 ms | 921 | 981 | 925 | 0; 4 |
| All rounds +800 ms | 2,486 | 2,879 | 2,373 | 0; 4 |
| All rounds +3000 ms | 13,154 | 9,944 | 9,944 | 17; 4 |
| All rounds +6000 ms | 41,840 | 18,127 | 18,127 | 0; 1 |
| All rounds +10000 ms | 366,464 | 28,357 | 28,357 | 0; 1 |

The last six rows ran for 100 s, or 10 s for the last two, at a lower rate. Where every round is slow, the leader changes cost time.

**What failed.**

- Capping each height's excess, so that a suspicion took three heights: 872 ms for the 150 ms fsync; removing the cap alone gave 579.
- Counting probes since the last echo: a capped link still delivers late ones, so its replica took ballots for 3 s (1,899 ms at 10 Mbit/s).
  Counting the probes sent after the echoed one gave 949.
- The first model of a 6 s round delayed only the proposal. Its tick was then beyond the clock skew, and no timeout could help.

**Goals missed.** A leader and its successor that become slow at once cost two changes and just over 1 s. A follower needs three slow fsyncs to
notice its own disk: with two at 450 ms the p99 was 1,965 ms, and 262 after 5 s. Only a client's hedge can cover that time.
