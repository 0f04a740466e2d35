# Review of the changes for the national size

Two models that wrote none of the code read the log summaries, the packed credentials, the streaming audit, the registrars' segments, the relay's changes and the new admission. It is no independent audit, and no race was stress-tested.

## Fixed

| Find | Test |
| --- | --- |
| `audit --follow` could report a verified election while a slow source held a fork, because its last poll did not wait for that source | `SlowSourceTest` |
| A damaged block header at the end of a cache segment truncated the log at the segment's start, and lost the last leader | `BlockCacheTest` |

## Open

All were found by reading, and none was reproduced.

1. `archive --follow` forgets the checkpoint of a failed update, and treats a shorter fork as a reason to retry. The published mirror stays consistent.
2. Watchers alone can trigger the admission cutoff, so a new voter at a watcher's address can be reset by a replica that is not overloaded.
3. A backlog of watchers removes the newcomers' burst allowance of 1 s, because `queueStartNanos` covers all priorities.
4. An upgraded mixer never deletes surplus cache files of format 1, and warns about them at each start.
