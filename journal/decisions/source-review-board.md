# Source review: the board, its formats and its libraries

The simulator and the fault tests share the authors' assumptions about protocols and libraries. So a model that wrote none
of this code read it against the sources. Unless noted, each fault was shown by a failing test before it was fixed.
The last commit read is e6133a2. The shuffle and decryption proofs were outside this review.

## Sources opened

| Source | Part |
| --- | --- |
| IBFT, arXiv 2002.03613 | Only the abstract and the start of the introduction were available. For the rules: a Go proof-of-concept package `qbft` that cites Algorithms 1 to 4 by line, and Go and Rust implementations that quote `JustifyPrePrepare`. The paper's proofs were not read |
| C2SP, editor's copies at 0364964 | signed-note, tlog-checkpoint, tlog-tiles; tlog-proof's example, proof lines and verification steps |
| RFC 6962 | An excerpt of section 2.1.2; sections 2.1 and 2.1.1 as quoted by an implementation |
| RFC 8032 | The equation of section 5.1.7, as quoted by implementations |
| RocksDB at 563d4b14e0 (11.14; we ship 11.8.1, on which the tests ran) | `db/log_reader.cc`, and the comments on `WALRecoveryMode`, WAL tracking and `SyncWAL` |
| Vert.x 5.2.3 | `VertxConnection`, `VertxHandler`, `OutboundMessageQueue`, `Http2ConnectionImpl`, `RecordParserImpl`; parts of `MessagePassingQueue`, `SslContextManager` and `HttpServerOptions` |
| JDK 25 | `FileLock`'s note on closing a channel |

Netty's source, RocksDB's implementation of checkpoints and the POSIX text of fsync were not opened.

## Faults and fixes

| Assumption | Fact | Fix | Test |
| --- | --- | --- | --- |
| `TolerateCorruptedTailRecords` reports the loss of any synced record | A deleted, truncated or zeroed WAL tail, or a corrupt length in its last 32 KiB block, passes for an interrupted write. The disk stayed intact without votes that it had sent, and only a peer's copy of one could show that | `SyncWatermark`; the disk becomes stale | `WriteAheadLogTest` |
| The salvage of a damaged database keeps every block that was just replayed | It reads the files again and can stop earlier. The ledger would then append after a gap | That start fails; the next one rejoins | `WriteAheadLogTest` |
| `writeQueueFull` means 8 MiB are queued | It means that 16 writes of any size await the event loop. Of 1,000 small messages sent while the loop was busy, 16 arrived | `Link` counts bytes | `PeerLinksTest` |
| `NetSocket.close` closes | It waits until the peer has read the queue. A faulty replica could keep any number of replaced links alive, each with its queue | Close below Vert.x's handler | `PeerLinksTest` |
| `HttpConnection.close` closes | The same on HTTP/1.1: an unread response outlived its permit until the idle timeout | The same | `HttpListenerTest` |
| An HTTP/2 connection survives the cancellation of its requests | By default 200 resets in 30 s close it, although 1,024 streams are allowed | 2,048 a second | `HttpListenerTest` |
| An archive with a checkpoint is complete | Only the manifest and the checkpoint were synced | Sync the tree before the checkpoint. A result directory's entry had the same fault, fixed without a test | `MirrorTest` |
| A mirror serves the bytes unencoded | tlog-tiles allows gzip without negotiation | Decode it | `MirrorTest` |
| An updated archive may delete earlier partial tiles | tlog-tiles requires them until the full tile exists | Keep and repair them; both verifiers compare them with the certified tile | `MirrorTest`, `AuditTest`, `verifier-files.test.ts` |
| A note may be refused unless it is canonical, and 16 KiB suffices | signed-note requires ignoring unknown keys and accepting 16 signatures, which may have 5 kB each; it sets no line order | Both parsers drop unknown keys and sort the rest; 128 KiB | `ReceiptTest`, `protocol.test.ts` |

The last two were first kept as deliberate differences, on the wrong guess that conformance would cost the check of every
byte. Keeping cosignatures in the parsed value was rejected: they would reach the rollback nonce, the caches' keys and the
receipt that a voter saves, where a faulty replica could put 128 KiB of its own text. Keeping partial tiles for ever was
rejected because an archive would grow with each update.

Options for the first fault: `AbsoluteConsistency` would make a disk stale after an ordinary torn write, so a power loss of
the whole cluster could halt it. `track_and_verify_wals_in_manifest` covers only closed WALs. A second fsync would lengthen
every vote. A bound that is written after the fsync needs none: it can only be too low. Its cost, an open, an 8-byte write and
a close for each fsync, was not timed. Damage that coincides with a power loss can escape it, and is then left to the peers' votes.

The first reading missed one fault, which eaac792 fixed meanwhile: a block is stored before it is verified, so a restart
replayed the last batch without its cryptographic checks.

## Deliberate differences that remain

| From | Difference | Assessment |
| --- | --- | --- |
| IBFT | Rounds start at 0; a round's timer starts once a quorum has reached it, and a proposal does not restart it; rounds can end early; a justified proposal advances the round | Timing only. Timeouts still grow without a bound |
| IBFT | A proposal leaves before the leader's fsync, so a crash can cause a second one | Equivalent to a faulty leader; no replica sends a second PREPARE |
| IBFT | Only the new leader receives the prepared block of a ROUND-CHANGE | It counts the vote only with the block, and everyone checks its justification |
| A censorship rule for every fresh proposal | The censorship rule ends after round f, and half of a full block must be older | Rounds 0 to f include an honest leader |
| signed-note | The audit of an archive directory refuses a `checkpoint` with lines of unknown keys, after verifying it as the specification says | A rule of our archive format: otherwise a changed byte in such a line would pass. Mirrors and receipts may have them |
| tlog-checkpoint | Key names are not the origin, and signatures are plain Ed25519 | Recommendations only |
| tlog-proof | The optional `extra` line is required | It carries the entry, which the inclusion proof authenticates |
| tlog-tiles | Bundles are not compressed; the origin is not a URL; a reader does not fall back from a deleted partial tile to the full one | Recommendations and an option only |
| RFC 8032 | We use the cofactored equation | A faulty replica can sign so that a cofactorless third-party tool refuses its line |

## Comparison with the QBFT specification

A second model repeated the consensus part at a00193d. It did not find the paper's text either, so the paper's proofs remain
unread. It opened:

- Consensys/qbft-formal-spec-and-verification at 1630128: `dafny/spec/L1/node.dfy` and `node_auxiliary_functions.dfy`, without
  their comments. QBFT is a variant of IBFT. Its Dafny proofs were not opened or run.
- A Rust translation of `node.dfy`, repository unknown, whose comments quote the paper's numbered lines: `Start`, the three rules
  of the normal case (lines 1 to 10), and lines 1 to 16 of the round change. Algorithm 4 was seen only in partial quotations.

| QBFT | Ours | Difference |
| --- | --- | --- |
| `quorum`, `f` | `LogIdentity` | None for n = 3f + 1 |
| `proposer` | `Ledger.getLeaderIndex` | Round 0 keeps the last author; QBFT rotates. Hence our censorship rule |
| `UponBlockTimeout` | `proposeBlock`, `BlockPacer` | Timing |
| `UponProposal`, `isValidProposal` | `isAcceptableProposal`, `prepareProposal` | The link authenticates a proposal, which is unsigned and never relayed. As in QBFT, and unlike the paper, a justified proposal advances the round, and one for the current round does not restart the timer. We also send a ROUND-CHANGE on advancing |
| `UponPrepare` | `commitPreparedBlock` | QBFT commits only a proposal that it has accepted. We follow the paper's lines 4 to 7, where the quorum suffices: f + 1 honest replicas have validated the block |
| `UponCommit` | `findDecidedBlock` | QBFT decides in the current round. We accept any round, as in the paper's line 8 |
| `UponNewBlock`, `ValidNewBlock` | `BlockFetcher` | The same check; blocks are requested instead of broadcast |
| `UponRoundTimeout` | `expireRound`, `RoundTimer` | Timing, as in the table above |
| `UponRoundChange`, with a quorum | `buildJustifiedProposal` | None: both need the prepared block from a ROUND-CHANGE |
| `UponRoundChange`, with f + 1 | `joinHigherRound` | We take the f + 1 highest rounds, one of the sets that QBFT allows |
| `validRoundChange` | `VoteStatement`, `isRoundChangeFor` | None: a prepared round is below the round, and present exactly if the hash is |
| `isProposalJustification` | `isJustified`, `ProposalValidator` | QBFT also compares the highest ROUND-CHANGE's hash with the block; see below. Our blocks hold no round, so nothing replaces it. We validate the entries of a prepared block again |

No difference affects agreement. QBFT keeps every message, and we keep each signer's highest round, so we can miss an earlier
round's quorum and need another round. QBFT has no crashes or disks: the rejoin rules rest on the simulator alone.

## Suspicions that proved wrong

- `isJustified` does not compare the highest ROUND-CHANGE's block hash with the proposal's. It requires a PREPARE quorum for the
  proposal in that round, and a round has at most one.
- A vote, or a checkpoint signature, might precede its fsync. `Voter.castVote` and `Ledger.appendBlocks` are the only paths, and
  both sync first. A blob's acknowledgement follows the fsync of its files and both directories.
- A rejoin nonce is public from the first request, but only its signed entry can be logged. A backup is marked stale when it is
  written, so copying it back by hand is safe.
- Previews and batched catch-up might skip validation. They only fill a cache, keyed by ballot hash and context; every
  proposal is still validated in order, and `LinkCodec` rebuilds the block before its hash is computed.
- Bouncy Castle and the browser might disagree on a small-order `R`. `VerificationEquationTest` shows that Java uses the
  cofactored equation of the specification.
- A resumed TLS session skips the trust manager. But each client and server has its own `SslContextManager` and one
  fixed set of pinned keys, so no session crosses to another set.
- A native call might follow `close`. `Database` guards every call with a lock, and closes column handles first.

Not changed: a second open of a board directory in the same process would release the POSIX lock when it fails, but no command
does that. `createSecretFile` checks and renames in two steps; a hard link would be atomic, but FAT media have none.
`ConnectionBase`, `HttpServerConnection`, `NetSocketInternal`, `VertxInternal`, `KeyStoreHelper` and `NioTransport` are Vert.x internals, so
an upgrade of Vert.x must rerun the transport tests.
