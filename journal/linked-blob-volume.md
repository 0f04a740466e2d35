# A full blob volume raises no alert

- **Found by** a tester (model), who linked `blobs` to a second volume on 2 of 4 replicas and filled it. The manual neither offers nor forbids that layout.
- **Showed as** a count that stalled until space was freed, in 2 of 2 runs, while `disk_free_bytes` was 19 GB and `DiskFilling` was silent. In one run, all nodes were ready.
- **Cause.** `NodeMetrics` and `preflight` measure only the data directory's file store, and readiness ignores failed uploads.
- **Open.** No fix was tried, and it has no test.
