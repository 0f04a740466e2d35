# New connections at the peak rate

**Question.** In 0.1.0, 26% of browser voters gave up at 2,500 a second, and [admission](connection-admission.md) was rewritten without a test at that rate.

**Run.** One replica with a P-256 certificate and 20,000 descriptors got its share: 2,100 new TLS connections a second for 60 s, from random loopback
networks. Each requested the page, the manifest, the status or a credential, and stayed open. The replica, its six peers and the generator shared 8 cores. No ballot was cast.

**Result,** of one run. 2,278 of 126,000 connections failed, nearly all in one interval of 10 s, in which the handshake queue refused them and the p99 was 2.4 s.
The cause of that interval is unknown. The last 30 s had no failure and a p99 of at most 169 ms. Idle connections were evicted throughout, and the replica stayed ready.

So nothing crashed or collapsed. Whole voters, with their retries and casts, remain unmeasured at this rate.
