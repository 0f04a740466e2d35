# One other source failed the audit of a valid election

**Found by** a tester (model), on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A mirror with a later checkpoint but not its tiles failed the audit | The largest checkpoint was final | `LogSelection` reads the end of the log first, and takes the next checkpoint if that fails |
| A data directory whose database does not open failed it | Sources were opened before any was read | It is a source whose reads fail |
| Six closed ports beside a slow source failed it | The last third of the requests was abandoned after 5 s, a rule meant for nodes | Only nodes abandon requests |
| A stale mirror beside a slow source gave "unfinished"; a slow source's fork went unnoticed | Checkpoints were collected for 2 s after a third had arrived, and not retried | Every source gets the attempts that it would get alone. The report names those without a checkpoint |
| An update of a mirror failed both verifiers and `receipt check --archive` | The update deletes partial tiles, and no reader tried another file | Readers take a prefix of the full tile, or of the tile at the mirror's present checkpoint |
| `archive` did not repair `manifest.json` | Only that file marked the directory as the election's | A valid checkpoint marks it too |
| The data directory of a replica that ran without `init` was unreadable | Without `pinned/`, it was taken for an archive | Its `board/` identifies it. It has no manifest, so the message asks for a copy |

By reading, two `archive` runs in one directory could delete each other's partial tiles. A run now locks the manifest.

**Rejected.** Restarting the audit at a smaller checkpoint after a failed read: the state file has recorded the larger one by
then. Reading everything between two checkpoints first: beside a mirror of the voting phase, that downloads the log twice. Only what
follows the last ballot can differ between two finished copies.

**Failed attempts,** found by a tester (model). Retries had no deadline, so a source that answered 503 slowly could delay an audit
by 15 minutes; no attempt now starts after 30 s (`BoardSourceTest`). The end of the log was read and discarded, so its only
source could still stop before the scan reached it; those bundles now stay in memory. The blobs of late
accusations were still read twice. They are too large for memory, so `RetainedCopy` keeps them in a temporary file.

**Cost.** A silent or overloaded source delays an audit, an archive, a lookup in the whole log and each poll of `--follow`, by up to
a minute. With different checkpoints, the entries after the last ballot stay in memory, and their accusations' blobs take
temporary disk space; without that space they are read again.

**Tests.** `SeveralSourcesTest`, `AuditorCommandsTest`, and "after a mirror's update" in `verifier-files.test.ts`.
