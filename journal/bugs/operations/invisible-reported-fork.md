# A replica that refused ballots showed as ready

**Found by** a tester (model). After a rollback of all replicas, and new disks for the alarmed mixers, `status --require-ready` passed while five of seven
replicas refused ballots. A backup and restore cleared the refusal.

**Cause.** `ForkAlarm` kept its file's name and its state to itself. Backups list the names in `TrusteeDirectory`, and health came only from the trustee's termination.

**Fix.** `TrusteeDirectory` owns the name. The state is the node's alarm `log.reported_fork`, which `/healthz`, `/readyz`, the status, both alarm alerts and
`preflight` show. Calling it `log.fork` was rejected: peers would count a relayed report as a witness.

No other file has this mistake. Backups omit only locks, caches, temporary files and damaged databases.

**Cost.** Such a replica counts in no margin of the count, although its trustee runs.

**Tests.** `NodeHealthTest.replicaThatRefusesBallotsAfterAReportedForkShowsAnAlarm`, `ForkAlarmTest`, `PreflightCommandTest.failsOnAForkThatPeersReported`,
`DataDirectoryTest.backupKeepsAForkThatPeersReported`.
