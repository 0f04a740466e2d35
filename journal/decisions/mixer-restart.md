# A restarted mixer keeps what it has verified

**Problem.** A restarted mixer downloaded and verified the whole log again: 50 s for 1,130,000 entries, in which its lease and the grace
expired. It then verified every earlier shuffle again before it could decrypt.

| Option | Result |
| --- | --- |
| Store only the verified prefix's root, and download the log without verifying it | Not built: 1.1 GB at the target take at least 9 s of a link that the relay needs |
| Store the election state | Not built: the fastest start, but a second format for every part of the state, which nothing certified can check |
| Store the verified entries, and replay them without their cryptography | Chosen. A replica replays 4,300,000 ballots that way in about 10 s (`casting.md`) |

Each block ends with a Merkle root, which replaces both a checksum and fsync. The trustee sees no state until a certified checkpoint extends the
replayed prefix, so the disk is trusted only for the fact that these entries were verified. A valid shuffle leaves an empty file, named by the
hash of its statement and proofs. A deferred or invalid one leaves none, and a marker counts only if the board accepted the shuffle.

[Summaries](log-summaries.md) have since replaced the entries, and the roll is kept too. A restart still derives the commitment's opening and the factors, which are secret
and therefore never stored.
