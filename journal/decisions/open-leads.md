# Leads that were not followed

Testers (models) saw each of these once, without a control, or found it by reading. None is confirmed or fixed.

| Area | Lead |
| --- | --- |
| Consensus | No receipt for 16 s without a fault, with 11 cold JVMs on 4 saturated cores |
| Certificate | An outage across the close counts only up to the closing time, as specified, even if a postponement follows |
| Transport | After network outages, Vert.x 5.2.3 logged "Promise already completed" from its pool's timeout, for a request that had already got a connection or failed. No effect was seen, and random timeouts and disconnects did not reproduce it |
| Consensus | Receipts nearly stopped for 3 minutes after two trickling replicas healed, while a second cluster started on the same cores |
| Storage | A logged blob that every replica has lost stays lost if only a faulty or absent trustee can compute it. Probes miss damaged chunks that nobody has read |
| Operations | A node that can never start a thread again waits while it reports ready. One blocked node port raises no alert. `replica recover` does not say that a damaged survivor cannot vote. `NotReady` is silent on a finished replica that lacks blobs |
| Admission | By calculation, a hundred networks that each send one batch of invalid ballots a minute can delay revotes on a slow replica |
| Proxy | nginx's `limit_conn` counts whole IPv6 addresses, and no connection before its request headers |
| Page | While replicas wait for mixers that the signed status shows as absent, which of those the page names is one replica's claim, but is not marked so |
| Alerts | While replicas waited for a mixer that stalled at its start, no node reported `awaited` |
| Operations | `replica recover` quarantines a damaged survivor's database, warns and exits 0; the runbook has no procedure for four lost disks. A killed `backup` leaves `backup-snapshot` until the next one |

Two former leads were confirmed and fixed. A linked `postponements` directory was not loaded, and a linked `reissues` directory had the same cause (`DirectoriesTest`).
One unrecoverable blob stopped the periodic check of all others (`BlobTransferTest#unrecoverableBlobDoesNotStopTheRepairOfAnother`).
