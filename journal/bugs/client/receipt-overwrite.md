# A resend overwrote a receipt

**Found by** a tester (model), on real processes; `createSecretFile` by a review (model).

**Symptom.** After a lost response, a revote and `receipt find`, repeating the first `vote` replaced the current ballot's receipt
and said `saved` for the replaced ballot. Two overlapping runs with one receipt path printed each other's fingerprint, or left
one receipt for two ballots.

**Cause.** Commands checked that an output was absent, worked for seconds or minutes, and then wrote it with a rename that
replaces. A resend skipped even the check. `vote` read its ballot back from the shared pending file, and took a receipt to mean
that the ballot is current. `createSecretFile` used `Files.move` without options, which is a `stat` and a `rename`.

**Fix.**

- `DurableFiles.createFile` and `createSecretFile` publish a synced temporary file with `link`, which fails if the name exists.
  Without hard links they reserve the name with `O_EXCL` and rename over the reservation. Outputs of commands use them.
- The pending file is created that way and reserves the receipt's path. A run keeps its ballot in memory, and checks the
  receipt's path again after the reservation, before it sends.
- A resend accepts an existing receipt only if it is that ballot's, and looks up whether the ballot is still current.

**Rejected.** Writing in place with `O_EXCL`: a crash would leave half a key. A lock file: it would stay beside the receipt.

**Cost.** One more lookup for each resend. A resend of a replaced ballot exits 1 with the status `replaced`. Without hard links, a
crash between the reservation and the rename leaves an empty file, which the next run names and does not overwrite.

**Tests.** `VoteReceiptTest`, and the concurrent cases of `DurableFilesTest`.
