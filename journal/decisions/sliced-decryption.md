# Decryption in slices

**Problem.** At 4,000,000 ballots the result came 20 s after the seal on AVX-512, and 65 s on AVX2 ([the runs](bayer-groth-full-size.md)). Shares took 9 s, and then seven
replicas combined for 7 s while 40 mixers idled. The slowest replica ended the count.

**Unit costs** in CPU µs a ballot, on 4 pinned vCPUs of a busy Zen 5 (AVX-512): the median and range of five samples, from an uncommitted loop over 28,571 or 571,428 points.

| Work | CPU µs |
| --- | --- |
| A share's point | 10.0 (9.6-11.6) |
| Decoding a point | 0.85 (0.78-0.92) |
| Decoding and verifying a point of a signed shard | 1.93 (1.87-2.17) |
| Combining 27 + 3 points: mixers in a row; in a row that wraps; at random | 10.6; 9.0; 14.8 |
| A weighted sum, for an aggregate share or the plaintexts | 0.72; 0.65 |
| Decoding a plaintext: each one; each distinct one | 0.89; 0.08 |

**Roofline,** calculated from those for 8 cores and 1 Gbit/s, in seconds from the seal and without any work before it.

| Design | A share | Busiest link | Combining | Checks, upload and three blocks | Sum |
| --- | --- | --- | --- | --- | --- |
| Replicas combine signed shards, in series | 5.4 | 4.5 to 7.1, beside the share | 4.9 | 3.4 | 14 to 15 |
| The same, streamed. A replica's cores do both | 5.4 | the same | 4.9 | 2.7 | 13 |
| All trustees combine slices | 5.4 | 1.1, beside the share | 0.4 | 2.7 | 8.5 |
| And no logged shares: each mixer computes 27/40 | 3.4 | 0.7 | 0.4 | 2.7 | 6.5 |

Each idle second in the last step takes up to one more second off the share. The last 2.7 s are 0.9 for sending 19 MB of plaintexts to six replicas, three blocks of an assumed
0.35, and two weighted sums over the list. By the same calculation, decoding distinct plaintexts once gains 0.4 s by itself, and summing them before the aggregate shares arrive 0.3 s.

**Choice.** The last row, with signed shards as the fallback. Slices are a convention off the board, so the only new rule is that version 4 admits plaintexts without logged shares.

**First run at full size,** on 48 machines whose processors were 1.8 times slower than the one above, as the whole count showed. The result came 15.6 s after the seal. In seconds from the seal:

| Phase | Half | 90% | Last |
| --- | --- | --- | --- |
| Early share begun, 42 trustees | -8.1 | -6.5 | -0.6 |
| Slice combined, with 15 repeated ones | 7.7 | 9.4 | 14.2 |
| Shard checked and stored | 12.2 | 13.3 | 14.5 |
| Tally | 15.0 | 15.0 | 15.2 |

Mixers computed 85% of the time and idled 11% while the shares were due. The slices of the 42 ready combiners were done at 9.2 s. The next 5 s were spent on four mixers and one replica that
were still verifying: each arriving slice postponed the hedges for theirs, the collecting replica took the first of those although it was the slowest substitute, and the replica's shard began only at 11.3 s.
So a probe now finds such trustees a second after the seal, and their substitutes start with everyone else. Its gain is not measured.

**Not built.**

| Option | Why not |
| --- | --- |
| One logged shard for each mixer | 1,880 aggregate shares, accusations by mixers, and new rules in three verifiers |
| Combiners verify each share | It doubles their work, needs a proof for each slice, and the replica must still distrust the combiner |
| Accept plaintexts that encode valid answers | A cheater turns one yes into a no with probability one half, and an honest replica would sign it |
| Compare two sets of shares | It finds only as many cheaters as there are spare shares |
| Faster multiplication | 253 doublings and 70 additions are 2,191 field operations. 5-bit windows count 2,188, and Jacobian doublings or a ladder more |

**The price.** One false slice of a share spoils most shards, so a cheater forces the fallback. He is named only if he also signs a false shard.

That breaks no promise. The brief demands a proven decryption, and detection of false shuffles. Blame covers signed entries, and release 0.2.0 already ignored unsigned points.
`SlicedDecryptionTest#falseShareSliceBesideValidShardsChangesNoTotalAndNamesNoHonestTrustee` shows what holds, and `#falseShareSliceBesideValidShardsNamesItsSender` is expected to fail.

Calculated from the unit costs for 4,000,000 ballots, the fallback added about 17 s, or 22 s if a false signed shard wastes one combination. Of that, 2.6 s were a timeout that ran although the replica knew
of the false slice. It now asks for its signed shard at once (`SlicedDecryptionTest#falseSliceOfACombinerCostsNoTimeout`), which leaves about 14 or 19 s. **None of this is measured:** in two attempts to time a
scenario of 230,000 voters before and after the change, every run with the fault exceeded a limit that was too short even for a run without it.

A second round of slices would cost about 4 s (calculated): the replica finds the false slices with aggregate shares, and other combiners repeat them from shares with a proof for each slice. It is not built, because its
result would precede the signed shards, and those alone name a cheater on the board.

**Wrong guesses.** That the replicas' cores were the bound: their links alone need 4.5 s, and no share may leave before the seal. That the first slice always arrives:
a test whose shard had two slices, both with silent combiners, never hedged, so the replica now counts itself as a substitute. And takeovers first ran on a timer from
the replica's own upload, so during a view change all seven would have submitted all seven shards.
