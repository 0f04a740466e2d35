# Backing up and reconfiguring a running node

An operator must be able to back up a replica, follow a peer's new address and renew a certificate during a 14-hour poll. A
restart costs a replay of the log and uses one of the two tolerated faults. Only the chosen options were built; the others
were rejected by reasoning.

## A consistent copy of the log

| Option | Result |
| --- | --- |
| Copy the database's files | Compaction deletes files during the copy |
| Open it read-only from a second process | Races with the writer, and needs a format for a logical dump |
| A RocksDB checkpoint, written to a path in an admin request | The admin listener has no authentication, so any local user could write anywhere as the replica |
| **A checkpoint in one fixed directory that the caller must create** | Chosen. File permissions are the authentication. The replica only flushes and makes hard links; the `backup` process verifies, hashes and copies |

The first plan was for `restore` to mark the disk as old. An operator who copied the backup back with `cp` would then run a
rolled-back replica that believes itself intact, so `backup` marks the snapshot before it hashes the files.

Backup takes about three times as long as `cp` and `sync` of the same files, and restore twice
([figures](#backup-figures)). Both start a JVM and sync each of 2,100 files and its directory, and backup
also reads the database's checksums twice. Neither is on a critical path, so this was left.

## New addresses and certificates

A reload signal needs a hook in every tool that renews certificates, and a watch service misses a replaced symbolic link. Nodes
therefore read the files every 2 s and compare the content. Clients ask for a peer's address at each request or connection
attempt, so nothing has to be told about a change. A renewal writes two files, and the pair in between would fail every
handshake: a test signature refuses it.

## Draining

The first version called Vert.x's `shutdown` on each of the servers that share the public port. Its test passed at first, and then
failed two of three runs on a loaded machine, once because the drain ended with a request in flight. The router now answers new
requests with 503, and the listener waits until its request permits are free, which adds no counter to the casting path.

## Trial

With 7 replicas, one mixer and 15,000 voters at 100 ballots a second on one 8-core machine, during voting: a mixer and the
leader were backed up while running, deleted, restored and started at new addresses; the replica was ready after 10 s. Three
replicas were then killed and lost their disks, and the runbook's procedure brought the board back. The audit passed, and none of
the 15,733 receipts was missing. Each of nine stops by SIGTERM took under 0.4 s and exited 0, with the first version of draining.

In an earlier trial `preflight` seemed to hang. The trial's own JVM option had disabled the optimizing compiler, for which the
vector kernels' warm-up waits.

## Backup figures

These are three runs on a running replica after an election with 2,000,000 voters and two trustees (2,106,000 log entries; 1,984 MiB,
or 924 MiB without blobs). The machine had 8 AMD EPYC vCPUs and one disk, and the source was in the page cache.

| Command | Time |
| --- | --- |
| `backup` | 6.7 to 8.0 s |
| `backup --log-only` | 3.4 to 3.8 s |
| `restore --check-only` | 1.5 to 1.6 s |
| `restore` | 4.3 to 4.9 s |
| `cp -r` and `sync`, for comparison | 2.1 to 2.3 s |

Extrapolated by size, the 50 GB of 4,000,000 voters and 47 trustees take about 3 minutes to back up and 2 to restore, on disks that
keep that rate.
