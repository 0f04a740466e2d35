# Leads that were not followed

Testers (models) saw each of these once, without a control, or found it by reading. None is confirmed or fixed.

| Area | Lead |
| --- | --- |
| Consensus | No receipt for 18 s while two successive leaders' clocks were an hour behind and a third replica's fsync took 800 ms. `Consensus.expireRound` leaves a refused round early only up to round f |
| Consensus | No receipt for 16 s without a fault, with 11 cold JVMs on 4 saturated cores |
| Cascade | After one restart of a turn, `TurnTimer` counts further outages of up to 13 s against the holder. A replica's restart resets a mixer's extension budget |
| Schedule | A postponement can void a signed embargo extension, and an outage across the embargo's end can defeat one |
| Storage | A blob's acknowledgements can predate a rolling restore. `backup` of a replica that still lacks logged blobs exits 0 |
| Storage | `damaged-database-N` directories grow without bound in a restart loop. A second concurrent `restore` deletes the first one's staging directory |
| Recovery | If a damaged replica has one block more than every survivor, its certificate can make the adopter stale again. `preflight` passes a directory with another replica's board |
| Health | `status --require-ready` exits 0 while every mixer's disk is full, and may pass on a stalled board behind nginx's stale cache. A verdict that takes over 30 s can fire `TrusteeAwaited` |
| Certificates | A reload accepts an RSA-1024 or SHA-1 certificate that curl refuses |
| Keys | `key passphrase` exits 1 after a failed directory fsync, although the passphrase has changed |
| Import | Rows that omit an empty last column that the import uses are all rejected. Stray quotes can absorb rows with only a warning. A rebuild can print the residence where the issued letter had a partial mailing address |
| Page | Its query of a finished log is tried only once. After "Change", a tap 0.7 s later can be absorbed. nginx's own errors lack JSON and the CORS header |
| Commands | `challenge` refuses the link in a test ballot's QR code. A file that has one receipt twice is refused |
| Tests | Most unit tests and the simulator use manifest version 2 with a deadline. Versions 2 and 3 have no test vectors |
