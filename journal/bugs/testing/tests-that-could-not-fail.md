# Three tests could not fail for their stated reason

**Found by** a review (model).

| Test | Gap | Now | Planted fault that it detects |
| --- | --- | --- | --- |
| `CastingWarmUpTest` | Its board refused every ballot, so "logs nothing" always held | The board accepts every entry | The warm-up submits its ballots |
| `ArchitectureTest` | It allowed `Instant.now()`, and predictable generators outside two modules | Any `now` or clock is refused. Generators are refused everywhere but in rehearsals and a list of classes | `Instant.now()` and `new Random()` in `election.state` |
| `HeapWarmUpTest` | It checked only a formula | `HeapGrowthTest` measures a real heap, after a collection | The heap may shrink again |

No product code changed.
