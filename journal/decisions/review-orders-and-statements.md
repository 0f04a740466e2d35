# Review of orders, roll changes and collected statements

A model that did not write these changes read them against the design's rules. This is no independent audit.

## Fixed

| Defect | Fix | Test |
| --- | --- | --- |
| `change-roll submit` with fewer than f + 1 URLs believed their refusals. One replica could log a revocation and report `already_voted`, so that the voter got no ballot of either kind | It needs f + 1 URLs | `RollChangeClientTest`, failed before |
| Replayed reports of f replicas, and one ready replica without a recent status, set the page's clock back. A status of any age, with its phase and closing time, was then live | A report has its board time, and confirms only a status at most 30 s older | `status.test.ts`, failed before |
| A mirror could attach any old report of an honest replica to a current status | Such a report is ignored | `status.test.ts`, failed before |
| A lookup with `with_time=true` read up to 8,192 entries at f + 1 or more replicas, and a peer's batch has 256 lookups in one task | A binary search of the block headers | `StoredLogTest` checks the search; no time was measured |
| The public page showed one replica's free text as "Technical detail", without its source | It names the replica | `screens/watching.ts` |
| Replicas stored only postponements. If the embargo of a sealed election ended during an outage, the first tick released the shares before a signed cancellation or extension was logged | Both are stored, and are due in every block that could begin decryption: at the embargo's end, and throughout a cascade without one, since any verdict may seal. Only version 4, because an earlier release would refuse the backdated block | `DueOrdersTest`; storing alone, without the due rule, fails it |
| A mirror that repeated a valid stale file kept its watchers from the result | After the closing time they ask the replicas every 10 to 20 minutes: about 1,100 polls a second for a million watchers (calculated) | `status.test.ts` |
| The final status lived in memory, so a replica that restarted without f peers showed no result | `final-status.json`, written before it is served. It has the receipts of the Result entries outside the signed text, so peers still sign equal bytes | `CollectedAnswersTest`, `screens/results.ts` |
| `init --from` trusted the web host for `addresses.json`, which dropped the operators' signatures | The file keeps them, and `init --from` verifies each | `SignedAddressesTest` |
| Refusals in the outcomes file were unsigned, so a dishonest submitter could log a revocation and report `already_voted` | A revocation's `already_voted`, `already_revoked` and `polls_closed` carry f + 1 credential statements. These facts are permanent, so a replayed statement is harmless. A lookup by `report` was rejected, because it would put the registrar's voter data on a networked machine | `ChangeRollCommandTest`, failed before |

## Read, without a finding

- Orders are refused from the phase `DECRYPTION` on, no later state returns to an earlier phase, and both share duties need that phase.
- Prechecks, speculation and replay run the same `Fold`, and the caches hold only stateless results. So all know revocations and cancellations.
- A revocation needs an index without a ballot, also within one block. Every order and roll change signs the election id, and is invalid a second time.
- Versions 1 to 3 accept the same entries as before. The second verifier and the history checker have the same new rules.
- Statements bind the election, signer, nonce and log size, and count once for each signer. One lookup costs each peer at most one signature.
- Reports with names are owner-only. `export own-shuffle` uses fresh masks, and writes nothing unless the output is the logged one.

## Open

- A submitter can still omit a logged change, or report it as pending or with another refusal, such as `outdated_key` or any refusal of a reissue. A credential statement cannot
  exclude a later submission of those. The report marks such refusals as unconfirmed, and anyone with the signature files gets the receipt by submitting again.
- Signed addresses name no election or date, so an outdated identity file still verifies (`SignedAddressesTest#refusesAnOutdatedIdentityFile`, expected to fail). They are signed before
  the election id exists, and a date would not tell a reader that a newer file exists. Nodes pin each other's keys, so a stale node address costs only availability.
- A postponement also moves an embargo that a court has imposed for a fixed time, as documented.

Not reviewed: the shuffle proof, leases, admission under overload, the participation list and the simulator. No fault was injected into real processes.
