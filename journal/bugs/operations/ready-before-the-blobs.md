# A rolling restore lost logged blobs

**Found by** a tester (model), who restored the replicas two at a time from `--log-only` backups over slow links, and waited for `/readyz` and
`status --require-ready` in between. Afterwards 48 of 68 blob files were on no replica, and the count stalled.

**Cause.** Readiness and the margins looked only at the log. Blobs are copied in the background, and take far longer.

**Fix.** After a start, `/readyz` fails until the replica has once held every blob that its caught-up log names. Until then it reports `lacks_blobs`, and the
voting margin does not count it. It still votes and answers clients, and after the outcome it still counts for receipt checks, which need no blob.

Requiring every blob at all times was rejected: a blob is logged once a quorum has it, so the other replicas would be briefly not ready at each step of the count.
The check looks for the files and does not hash them, since an intact replica would otherwise stay unready while it reads tens of gigabytes.

The first version called every replica of a stalled board short of blobs, and showed a voting margin of zero; an existing case of `NodeHealthTest` caught that.

**Cost.** A restored replica becomes ready later. If no peer has a blob, it never does.

**Test.** `NodeHealthTest.replicaIsNeitherReadyNorSpareUntilItHasTheLoggedBlobs`.
