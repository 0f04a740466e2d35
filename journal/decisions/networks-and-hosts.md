# Working in operators' networks

Scripts show six faults that other projects' users reported. Each was fixed as a class. The former behaviour below is from reading the code.

## Names

Vert.x's DNS client reads the hosts file once, ignores the name service switch, and connects to the first address only.
`java.net.URI` gives no host for `vote_replica_1` or `replica.1`.

| Option | Why it was not chosen |
| --- | --- |
| `vertx.disableDnsResolver` alone | `getaddrinfo` would block an event loop, and still yields one address. It is set, but sees only literals and HTTPS proxies |
| Vert.x's load balancer over all addresses | It rotates requests over dead addresses too |
| Racing real requests | A request also waits for the pool, so a busy peer would get a second mutual TLS connection |

`AddressSelector` looks names up on other threads, races bare TCP connections if there are several addresses, and passes a literal to
Vert.x. A request never waits for a refresh, and a literal bypasses it. Its cost on the count was not measured separately.
The JDK refuses to match a certificate to a name with an underscore. That stays, because the alternative is our own host name verification;
node links pin keys and are not affected.

## Downloads

The audit retried 30 times a second apart whatever `Retry-After` said, and printed `FAILED proofs` for a 429. `Downloader` follows redirects and
sends nothing during a requested pause, but fails at once meanwhile, so that another source can answer. `DownloadRetrier` waits only when all
sources have failed. Node listeners keep their short retries: a Byzantine replica must not dictate a wait. With 30 requests a minute, the stored
election now costs the Java audit one refused request.

A 429 for the wider tile that replaces a deleted partial one was reported as the partial tile's 404. A transient status is therefore no
`ResourceException`. `proxy-from-env` was dropped from the second verifier: it speaks TLS to a proxy without a scheme, and its `no_proxy=test` does
not cover `a.test`, both unlike curl. `init --from` now holds the roll in memory instead of streaming it, to share this client.

## RocksDB

Its Java binding has no `errno`, and `strerror` is translated. Comparing with `strerror` at run time was rejected, since "While pread" would remain
a decision on English text. `DamageDetector` reads the file that the error names. One behaviour changed: EIO on a write, with readable files, now
stops the replica instead of rebuilding its database. Jackson's English messages still select the wording of a hint, never a decision.

Read-only mode is undefined beside a writer, so `SharedDatabase` opens a secondary instance, and opens it again if a file vanished meanwhile.
Only a directory that stays unchanged for 1.5 s falls back to read-only mode, for a corrupt WAL.

## Board time and file sizes

A first version made a node with a future tick report "not ready" to its peers, and `status` then claimed that too few mixers were left. Only
`/readyz`, `status` and an alert report it. The audits do not compare the board's time with their own clock.

A manifest of 3.3 MB gave a result of 7.4 MB, above the reader's 4 MiB. The draft and the page's `election.json` (1 MiB in `page verify`) had the same fault.

## Second pass, before release 0.3.0

The six scripts still passed. Then both verifiers ran against 31 behaviours of a mock mirror, and 15 combinations of names, TLS and proxies.

| Case | Before | Now |
| --- | --- | --- |
| A cache holds a 404 or a truncated body | Both failed; the second verifier also at a single 403 | One more request, with `no-cache` |
| A tile, bundle or checkpoint is cut off without a length, or replaced by a login page | `FAILED log` or `FAILED checkpoint` | `FAILED read`; the JSON report's rule is unchanged |
| A truncated manifest | `manifest.election_id`, as for another election | `file.unavailable`. `status`, `vote` and `init --from` use the same check |
| The first address accepts connections, and closes them or stays silent | The second verifier never left it. By reading, the Java race selected it again | It is tried last. A silent one costs one timeout: 30 s in Java, 60 s in the second verifier |
| 12 KB of response headers; a space or a vertical bar in `Location`; `HTTP://` | Java failed | Accepted |
| A password or a query in the URL | Not sent, and printed in the report | Refused |
| 429 in `page verify`, by reading | Failed | Retried |

The revalidation belongs to the file, not to the retrier: one call reads several partial tiles, and used up its single retry on the first.
Sending `no-cache` for all files after one failure was rejected, because a follower's deleted partial tiles would turn the mirror's cache off.
Refusing `Content-Type: text/html` was rejected, because a server may give that type to any file without an extension.

Four replicas and two mixers named like `Vote_Replica_1.` and `vote_mixer.0`, each replica with two dead addresses, finished an election while one replica moved to
another address and was needed for the quorum. `audit --follow` and `archive --follow` read only that replica, and three runs of `archive` read a running one's directory.

`variants` wrote 296 forms of the voter list, roll-change list, election file, translation file, addresses file and both workload files. None was misread.
A comment in a workload's JSON gave only "invalid syntax", and is now named.

Left as it is: a 404 that outlasts the revalidation fails an audit without `--follow`; commands that query replicas and `page verify` name a redirect's target
and do not follow it; Node.js refuses a host whose last label is a number, such as `web.1`; nginx resolves a status mirror's replicas only at a start or reload.
