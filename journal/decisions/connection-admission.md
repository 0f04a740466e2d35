# Connection admission

## Problem

Release 0.1.0 counted connections by address, after the handshake, and refused the newest. Reviews and a load test of that release found:

- one mixer with four addresses could fill a node listener, and 49 addresses a public one;
- 22,000 idle connections ended a replica with a limit of 20,000 descriptors, and so did 15,000 counted ones, because handshakes and
  closing sockets were not counted;
- past the handshake capacity, throughput fell to nothing, probably because the oldest unfinished handshake was closed after its cryptography;
- Netty logged the address of a voter whose connection had been refused;
- 4 to 64 addresses could hold all permits of the downloads, the status, the page or officials' entries.

## Decisions

No option in this table was timed.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where to count | In `accept`, until the selector has released the descriptor | Vert.x's connection handler runs after the handshake. Netty's close event precedes the release, which the JDK defers to the next selection |
| Who loses at a limit | The heaviest client of the heaviest network, in one `FairShareTable` for every table and queue | A fixed share for each address is too small for a NAT and too large for 49 attackers |
| Work that cannot be evicted | A reserve for networks that hold almost nothing | Admitting whoever is below an equal share: the shares 1/2, 1/3 and 1/4 let three more networks fill the reserve |
| Unauthenticated handshakes on node listeners | Addresses at which no key last authenticated are one network | Fairness by network alone: an IPv6 /32 has 65,536 networks, each lighter than an honest peer with 16 connections |
| Handshake overload | A queue before TLS on each event loop, which gets half of its time | Queueing only the first read: a client would send one byte, and the rest past the queue. A rate limit depends on the certificate and the machine |
| Idle timeout | 40 s, and 10 s above half of the connections | Always 10 s: on a saturated machine `OverloadTest` lost a request to a GOAWAY in one of two runs, presumably that of the timeout |
| Addresses in logs | The channel reports the wildcard address to all libraries | Log levels or redaction depend on each library's messages and on the backend |
| Stalled readers | Their permits are revocable after 1 s or 5 s | Releasing the permit before the transfer needs a byte budget, whose aborts would hit honest auditors at once |
| A rehearsal's tiles | `no-cache` with an entity tag | The election id in the path would make the served layout differ from an archive's. Blobs, which are most of the bytes, stay immutable |
| The status | Cached only above 100 requests a second | Always caching would let a command miss its own entry |

## The TLS provider

`HandshakeBenchmark PROVIDER KEY 8 512 10` on 32 shared AMD EPYC vCPUs, with 8 server loops and the clients in the same process. The
providers alternated, three runs each, the JDK at `a65068c` and BoringSSL at `926c7d0`. No handshake failed.

| Provider and certificate | Warm handshakes a second: median (range) | Server CPU for each | In the first 10 s |
| --- | --- | --- | --- |
| JDK, P-256 | 6,801 (5,861-7,049) | 1.12 ms | 4,208-5,393 a second |
| BoringSSL, P-256 | 15,905 (15,486-16,289) | 0.48 ms | 13,052-14,102 |
| JDK, RSA-2048 | 3,911 (3,383-3,933) | 2.01 ms | 2,766-3,233 |
| BoringSSL, RSA-2048 | 6,390 (6,141-6,948) | 1.20 ms | 5,366-6,016 |

Calculated for three connections a voter and P-256: 2,500 voters a second cost each replica 1.2 cores with the JDK, and 10,000 cost 4.8,
against 2.1 with BoringSSL. The JDK's provider is still the one shipped. The higher rate probably needs BoringSSL, whose native memory for
each connection, certificate reload and loading from a `noexec` directory have not been tried.

## Limits

- Several hundred networks can fill a reserve; for public downloads, 64 can.
- A client shares the fate of an attacker in its own /24 or /48.
- Requests on established connections are parsed in order of arrival, so a flood of them still costs event-loop time.
- A restarted node knows no peer's address until that peer has completed one handshake.
