# Review of the changes for the national size

Two models that wrote none of the code read the log summaries, the packed credentials, the streaming audit, the registrars' segments, the relay's changes and the new admission. It is no independent audit, and no race was stress-tested.

## Fixed

| Find | Test |
| --- | --- |
| `audit --follow` could report a verified election while a slow source held a fork, because its last poll did not wait for that source | `SlowSourceTest` |
| A damaged block header at the end of a cache segment truncated the log at the segment's start, and lost the last leader | `BlockCacheTest` |
| `archive --follow` forgot the checkpoint of a failed update, and treated a shorter fork as a reason to retry. It and `audit --follow` also dropped a checkpoint whose tiles no source had. Both now use `LogTracker`, which keeps up to 4,096 checkpoints until the longest log covers them. The mirror's own tiles prove a shorter fork after a restart | Four cases of `ArchiveFollowerTest`, which failed before |
| An upgraded mixer never deleted surplus cache files of format 1, and warned about them at each start. The first write now deletes the files that the replay could not use | `VerifiedLogCacheTest`, failed before |
| Watchers alone could trigger the admission cutoff, so a voter at a watcher's address could be reset by a replica that was not overloaded. That voter [still shares the watchers' quota](voter-overload.md#two-faults-of-the-cutoff) | `HandshakeSchedulerTest`, failed before |
| Any backlog removed the newcomers' burst allowance of 1 s | The same |

A conflict of two sizes needs tiles of the longer log. If nobody serves those, it cannot be proven: the follower warns and retries. A restarted `archive` knows only its mirror's checkpoint.
