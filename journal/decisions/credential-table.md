# The credential table at the national size

**Problem.** Every process that replays the log held 147 bytes for each roll index, whether it voted or not, and 21 to 43 for each ballot's ephemeral key. The closing tick scanned all rows on the consensus thread,
in each validation, and built an array of 4 bytes a ballot.

| Option | Result |
| --- | --- |
| Ballots only in a file, with an index in memory | Not built. About 55 bytes a voter, but the input is then 80,000,000 random reads, a full disk stops the state, and an audit needs a directory |
| Fingerprints instead of the roll's keys | Not built. Credential statements need the keys |
| **Rows in the order of first ballots** | Chosen |

| Part | Bytes |
| --- | --- |
| Each roll index: key, row number, half a bucket | 39, and 3 that G1 wastes around the roll's chunks |
| Each voter: ciphertext, hash, log index, link | 110 |
| Each revote: two fingerprints, and a refill time for the first | 51 to 93 |

Ephemeral keys of current ballots are found in the rows themselves, through chains that never rehash. Only replaced ones need fingerprints. The input finds its ballots from one count for each 256 roll indexes, on first use.
After the close, a process that answers no voter keeps only the ciphertexts, row numbers and fingerprints.

| Live heap in `RestartBenchmark`: a roll of 17,500,000, 14,000,000 voters, 1,400,000 revotes | Bytes for each roll index |
| --- | --- |
| Replica, with its index by leaf hash | 149 |
| Mixer, before the link of each row is built | 129 |
| Mixer after the close | 61 |

The former layout would need about 170 there, by calculation. At a full turnout the new one needs 152 without revotes, which just misses the aim of 150.

**Cost.** Reading the input is now a gather. In a profile it took 95 ns a point before its loads were batched, and hashing 14,000,000 ballots now takes 1.0 to 1.2 s on 4 busy vCPUs.
