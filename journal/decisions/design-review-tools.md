# Design review of the client and the tools

An earlier review relied mostly on scripted scans. For this one, a model that wrote none of the code read all
177 main source files of `client` (without `archive`), `administration`, `rehearsal` (without `cluster`), `cli/setup` and
`cli/node`, and compared six pages of the manual with them: officials, deployment, auditing, rehearsals, installation and
the voting page. Of the page's TypeScript it read only the timing constants.

## Changed

| Finding | Fix |
| --- | --- |
| While the only replica of a rehearsal held the lease, the relay's timer took the median of no stripes and threw | No chunk is due then. `StripeProgressTest` failed before the fix |
| The procedure for a rehearsal on several machines ran `replica init` without the required `--roll` and `--addresses` | Rewritten |
| A wrong file given as a proposal, its receipt or an audit's state file gave only a parser's message | The error names the expected kind |
| `PrecomputationCheck` repeated `AddressBook.findAdminAddress`, `ManifestFetcher` the manifest's path, and `ReplicaCommand` a condition of `HeapWarmUp` | Each exists once |
| Only a test called `VoterClient.waitForClose` | Removed; the test passes its condition to `waitForPollState` |
| `AuditSummary`, the JSON output of `audit`, was in `rehearsal` | Moved to `client.audit` |
| Two fixes of the [new-user trial](new-user-trial.md) had no test | `UsageTest` has `--timeout` against a silent server. `verify-script.test.ts` runs `./verify` against a private issuer, and fails without the fix |

## Alerts and units

`promtool test rules` 2.42 ran 76 cases once; it is not part of `./test`. The series came from `/metrics` of a replica and a
mixer in each of the six phases of a `demo`, with the times replaced and a certificate expiry added. Each case held them for
1,000 s, changed some after 300 s, and required the exact set of alerts that ever fired. All 21 rules fired, and none did
in a healthy phase or below its threshold. Two failures raised no alert; with these fixes, all 76 cases pass:

| Failure | Cause | Fix |
| --- | --- | --- |
| A duty that fails every 63 s, as a transfer that times out would | The rule needed more than 10 failures a minute | It needs failures that continue for a minute; one burst stays silent |
| A clock 6 s ahead, beyond the allowed skew of 5 s | Only `BoardStalled` covered it, from 20 s | `ClockAhead` |

`systemd-analyze verify` 252 accepts both units, given an existing `ExecStart` program, and `systemd-analyze security` rates
them 1.7 (mixer) and 1.9 (replica). They have not run under systemd, so their system call filter is untested.

## Not changed

- `Progress` and `StatusText` are in `rehearsal.control`, although `audit`, `status` and `registrar letters` use them too.
- Only tests and benchmarks call `VoterClient.findBallot` with a hash. It is the client's side of a documented route.
- `BlobUpload` counts its 30 s of retries from the start, so a longer upload drops a replica at its first error. If that costs
  the quorum, the duty is retried and sends only the missing chunks.
- `TrusteeAwaited` fires after 30 s. A replica is awaited from the seal to its result, an extrapolated 24 s at 4,000,000
  ballots and 40 mixers, so a slower machine can raise it during a healthy count.
