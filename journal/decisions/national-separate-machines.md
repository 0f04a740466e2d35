# The largest election on separate machines

**Question that one machine cannot answer.** Do the relay, the timeouts, consensus and the memory of seven replicas and ten mixers scale in proportion to the ballots, and does casting stay as fast as the log grows?
A replica's 24 GB of disk hold 14,000,000 voters with 10% revotes and ten shuffles, so the smallest cluster is 18 machines.

`528da2dd` ran once with default options, on 8 AVX2 vCPUs of family 25, 1 Gbit/s and round trips of 40 ms. **Close-to-tally was 441 s, and the tally was exact.** The wire needs 100 s, and the median trustee's CPU time 351 s.
Casting held the offered 25,000 ballots a second up to 15,400,000 entries, with a median latency of 424 ms and a p99 of 4.5 s. No receipt was missing, and the audit by URL on the driver verified the election in 406 s.

| | 4,000,000 ballots, 30 fast mixers on that processor | 14,000,000 | Ratio, for 3.5 |
| --- | --- | --- | --- |
| A step | 8.7 s | 29.7 s | 3.4 |
| Factors; proof | 3.0; 10 s | 8.9; 34 s | 3.0; 3.4 |
| An output through the relay | 3.8 s | 8.9 s | 2.3 |
| Decryption | 33 s | 97 s | 2.9 |
| Resident: mixers; replicas | 4.9; 5.6 GiB | 13.4; 12.4 GiB | 2.7; 2.2 |

| Phase, in seconds from the close | Half | 90% | Last |
| --- | --- | --- | --- |
| Input decoded | 11.7 | 14.4 | 21.4 |
| All shuffles verified | 347 | 395 | 401 |
| Slices combined | 431 | 437 | 438 |

In the cascade, the median mixer computed for 72% of its cores' time, spent 7% in the kernel and tunnel, and idled for 20%. The last three mixers were last because they had postponed verification until their own step.
The memory budget of 1 GiB and 1,000 bytes a voter is 14.0 GiB here. A replica's directory had 19.2 GB.

**Open.** In the leases that were inspected, receivers skipped most relays at least once, although all were healthy. The transfers still ran at 80% of the link.
**Wrong guess:** that the lag limit, which does not grow with a stripe's length, is the cause. All 787 skips in the logs were single requests that exceeded the hedge delay, and such a relay returns with its late response.
The runs with 4,000,000 ballots and faults had 689 and 763 skips, of which one was for lag. Why a healthy relay needs over 2 s for a chunk is not measured; the cores were saturated.
