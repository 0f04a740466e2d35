# Design review: the servers

An earlier review relied on scripted scans. A model that wrote none of this code then read every main source file of `common`,
`transport`, `board`, `replica` and `trustee` at a00193d, and compared seven documents with it: architecture, operations, runbook,
relay, trustees, HTTP API and security. Their statements about `cli`, and about most of `client`'s relay, were not checked.

## Faults

| Fault | Evidence | Fix |
| --- | --- | --- |
| The manifest shared the 64 permits of public downloads. Four auditors, or four slow clients, kept every voting page from loading the election from that replica | `LogRoutesTest` got 503. `OverloadTest` missed it, because its voter connects before the downloads start | The manifest and the checkpoint have their own limit and need no thread |
| After a lost quorum, replicas refused honest blocks as censorship | See below | `CensorshipRule` pauses for half a censorship timeout |
| A clean stop could log Netty's "Event loop shut down?" | See below | `HttpEndpoint.close` makes Vert.x wait |
| Errors and signed statements had no `Cache-Control`, so a cache could keep a 404 for a ballot or a tile | Reading; now in `HttpListenerTest` | `no-store` is the default |
| Damage found during replay truncated the log without logging its cause. Two other messages lost their cause or printed `null` | Reading; no test | They name the cause |

Mixers and replicas each had their own node listener and shutdown stack, and now share them. The trustees page lacked two duties
and gave the accusations to the wrong ones; the upload quota lacked its decryption blobs.

## Censorship after a lost quorum

Entries age during the outage, and the first leader proposes before it has received them. C is the censorship timeout.

| Option | Assessment |
| --- | --- |
| Reset ages when a peer connects | Rejected: a Byzantine leader reconnects for ever |
| Reset ages after a slow height | Rejected: a Byzantine leader makes heights slow |
| Suspend the rule until C/2 after this replica last saw fewer than a quorum voting | Chosen. The honest replicas are a quorum, so f others cannot trigger it. With a further replica down they can, but can then already force rounds above f, which are exempt |

| Simulation | Refusals before | After |
| --- | --- | --- |
| 10 seeds, no Byzantine replica, all links cut for 10 s (`SimulationTest`) | 29 | 0 |
| Seeds 0 to 599: honest replicas refusing honest authors | 383 | 274 |
| The same, refusing Byzantine authors | 102 | 90 |

All 600 seeds pass both times. The remaining 274 were not analysed. The rule does not cover lost forwards, a partition that leaves
this replica a quorum, or silence shorter than the 6 s after which a peer counts as absent. Each refusal costs at most a round, and
only in rounds 0 to f. A first version of the test, with a partition of four and three, passed without the fix; simulated voters
retry at random replicas, which probably gave both sides every entry.

## The shutdown trace

`HttpClient.close` is asynchronous, and first removes the client from the resources that `Vertx.close` awaits (`ResourceHook` in
Vert.x 5.2.3). With two event loops, a connection then closes on one and notifies the other, which has stopped. Nothing was lost.
Each case below opened and closed 60 Vert.x instances with one HTTP/2 client:

| Before `Vertx.close` | Log records before | After |
| --- | --- | --- |
| Close an idle client | 0 | 0 |
| Close a client with a pending request | 10 | 0 |
| Leave that client open | 0 | 0 |

The wait ends after 500 ms, because a peer that has stopped reading would otherwise block the exit. So the trace remains possible,
and a test of its absence would depend on timing; there is none.

## Left unchanged

- Only tests and `testkit` use `Directories.copyDirectory` and `listFiles`, `BoardTimeouts.DEFAULT`, `Response.getHeader` and
  `Replica.getPublicRoutes`. The first three serve several modules' tests, and the other two let tests check the HTTP contract.
- The board, the trustee and `backup` each take a directory lock in a few lines, with different errors.
- Four addresses can still occupy a replica's public downloads, and 64 that do not read can occupy the limit of the manifest, if
  it exceeds 8 KiB, or of the voting page.
- A replica stops its blob replicator without waiting for it. Its writes are atomic.
- Above C the round timeout grows by only 500 ms in 7 rounds. With 7 replicas on a quarter of a core and without the optimizing
  compiler, `BoardTest`'s backlog of 20,000 entries exceeded its 120 s, before and after these changes; one run stayed at one height
  for 12 rounds. With that compiler and 0.4 cores it took 40 s. Smaller blocks in late rounds might help, and were not tried.
