# The documents contradicted each other

**Found by** a review (model), which listed 15 places. Each was settled by reading the code; no test covers prose.

| Subject | What the product does |
| --- | --- |
| Small coalitions | The page's host or one registrar suffices for browser voters, so the README [says so](../../decisions/page-host-trust.md) |
| A node after a fork | A trustee stays up with an alarm, a replica then refuses ballots, and a starting replica with a conflicting log exits |
| Serving without a quorum | Only after the outcome |
| The closing tick | It can suspend the polls instead |
| An outage | The report lists gaps above `maximum_tick_gap_ms`; only longer ones suspend the polls |
| Verification after a restart | Passed checks are cached, and failed or unfinished ones are repeated |
| `--replacement-disk` | Needed exactly if the replica has run in the election |
| Compatibility | An audit's state file still opens, and a registrar directory of any release [can be rebuilt](../office/registrar-rebuild.md) |
| The export | It omits accusations after the outcome |
| Whose receipt | `receipt check` names the voter number, and `--voter` requires one |
| Exit status 2, `--json`, the OpenAPI descriptions, a metric | The exceptions and omissions are now listed |
| Speed goals | Removed |
