# Design review of the election module and the commands

A model that wrote none of the code read the main sources of `election`, `cli` (without `setup` and `node`),
`rehearsal/cluster`, `scripts/` and the second verifier's state rules. It compared the Java and TypeScript rules with each
other and with three pages: commands, the specification's overview and its election page.

## Changed

| Finding | Fix |
| --- | --- |
| `vote` turned the text of a choice called "Blank" into a blank answer, and took the first of two ids that differ only in case. Piped answers have no review that would show it | An ambiguous answer is refused. Two tests failed before the fix |
| `--language de` ignored a `de-CH` translation, and a manifest in `de-CH` and `en-GB` was shown in German by default, in proposals too. The letters had their own workaround | `LocalizedText` falls back as the voting page does. Five cases failed before the fix |
| The second verifier and the specification accepted a `minimum_ballot_count` above 20,000,000, which Java refuses | Both have the bound. The test failed before the fix |
| A rehearsal and the Verificatum export each had their own test for an empty directory, which refused `lost+found` | They share the common one |
| The export repeated the `--election-id` option; only tests called `CascadeInput.readCiphertexts` | Removed |

## Binding to the log

This is the independent reading of [that change](log-binding.md). Java, TypeScript and the specification agree on the
field's position, the signed bytes and the acknowledgement. A restart, which skips signature checks, still applies the rule.
The following was derived from the code and not run.

- A complaint reveals no share of another board, because a deal proves knowledge of its ephemeral key.
- Besides the replayed blocks that the other entry describes, a board that starts differently is still exposed to the first
  one's checkpoints. One Byzantine replica can show one to each mixer, which stops on the conflict, and any reader can
  turn two into evidence against honest replicas.
- An audit pins only the election id, so it verifies the archive of either board if that has an outcome.
- Reissues are state of a board. A new board with the same roll accepts revoked codes again; the runbook now says so.

So a second board still needs a new manifest.

## Left as it is

| Finding | Reason |
| --- | --- |
| Some entries that break one rule get different codes in Java and TypeScript: a Reschedule out of range, a named trustee beyond the manifest, a replaced hash while revoting is off | Both reject them, and only Java's codes reach clients |
| `ClusterSizing.computeStallTimeout` repeats the lease formula for f = 2 | Sharing it would change the limits of the fault tests |
| With `--addresses`, the default stall timeout (about 3 minutes for a small roll) is below the ceremony's 10 minutes. A rehearsal in which a node never starts gives up first | `--stall-timeout` overrides it, and the error names who is awaited |
| Only tests and the simulator call the three `Timeouts.with…` methods | Three modules use them instead of a constructor with nine numbers |
