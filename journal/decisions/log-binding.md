# Binding signatures to the log

**Problem.** A trustee derives its secrets from its key file, the election id and the hash of the log's first entry, but its
signatures bound only the election id. If operators erased their disks and started a second board under the same manifest,
any trustee could post the others' entries from the first. The replayed commitment of an honest mixer does not match its new
permutation, so its shuffle is rejected and it is excluded. `CompleteLogTest` showed the replay: a log with another first tick
accepted the deals and commitments of the first log. The exclusion itself was not run.

## Options

| Option | Result |
| --- | --- |
| Keep the runbook's warning only | Starting again is the natural reaction to a failed set-up, and nothing stops it |
| Derive the secrets without the first entry | Replays become harmless duplicates, but every second board then reuses re-encryption factors on another input, which reveals permutations |
| Add the first entry's hash to the signed message only | No new bytes. But a signature check would depend on the state: it has no answer while the log is empty, its memo would be wrong for another log, and a replay would be reported as a forgery |
| **Put that hash in the entry, and compare it in a state rule** | Chosen. It costs 32 bytes for each trustee's entry and none for a ballot. Signature checks stay stateless, and a restart or resumed audit, which skips them, still applies the rule |
| Also put a random nonce in the first tick | Honest leaders' ticks already differ, and a Byzantine leader would repeat the nonce |
| A random board id that all operators pin | It would close every gap below, but it is a new manifest under another name |

Only the chosen option was built.

## Each signed value

| Value | Replay on a second board | Decision |
| --- | --- | --- |
| All 12 types of trustee entry | Replaces or blames an honest trustee | Bound |
| Storage acknowledgement | A Byzantine trustee signs a new entry for blobs that no replica has. It never gets a verdict, and no archive is complete. Binding entries alone would have left this | Bound |
| Decryption shard in an accusation | It has no signature, and must match the accused's logged entry | Bound through that entry |
| Upload, relay announcement | They have no signature: mutual TLS and the current state authorize them | Nothing to replay |
| Ballot | It binds the election key, which depends on the first entry through every honest deal | Unchanged |
| Reissue | Revokes the same lost credential, which is what the voter needs | Unchanged; registrars sign offline |
| Postponement | Sets a later close that a quorum chose for this election. Only a rehearsal can be closed early | Unchanged; operators sign offline |
| Rejoin nonce | Its signer ignores it. Each can be logged once, and delays that replica's next nonce by one censorship timeout | Unchanged; a replica with an empty disk has no log |
| Audit state file | It pins a root of the log | Unchanged |

## What is left

The first entry is a tick: a time in milliseconds. Honest replicas prepare a fresh proposal only within `clock_skew_ms` of their
clocks, so even a Byzantine leader cannot propose the old tick afresh once twice that skew (10 s by default) has passed.

Consensus votes and checkpoints, however, bind only the election id: the first block's votes have nothing else to bind.
So one Byzantine replica can serve any prefix of the first board's decided blocks, with their certificates, to the empty replicas.
The second board is then a fork of the first, with the same secrets and election key, and the first board's entries and ballots
are valid on it. Replayed deals and commitments equal the honest ones, but their blobs may be missing. If the first board had
closed, a replayed Ready can exclude a mixer, and a mixer that lost its disk can shuffle a second input with the same factors.
Without any Byzantine replica, the two boards' checkpoints are still evidence of a fork.

All replicas declaring that they have never voted is more than f faults, and no rule inside the log can repair that. A trustee
that kept its data directory stops on the conflicting checkpoint. The runbook still demands a new manifest, and
`replica init` refuses a new board after the closing time, before which the first board of a binding election cannot have closed.
