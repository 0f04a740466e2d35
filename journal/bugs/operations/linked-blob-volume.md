# A full blob volume raises no alert

- **Found by** a tester (model), who linked `blobs` to a second volume on 2 of 4 replicas and filled it. The manual neither offers nor forbids that layout.
- **Showed as** a count that stalled until space was freed, in 2 of 2 runs, while `disk_free_bytes` was 19 GB and `DiskFilling` was silent. In one run, all nodes were ready.
- **Cause.** `NodeMetrics` and `preflight` measure only the data directory's file store, and readiness ignores failed uploads.
- **Fix.** `disk_free_bytes` is the minimum over the data, `blobs` and `board` directories, and a replica is not ready while its latest blob write has failed (`NodeHealthTest#replicaReportsALinkedBlobVolumeWithoutSpace`).
- **Left.** `preflight` still measures only the data directory, since the manual offers no split layout and has no sizes for one.
