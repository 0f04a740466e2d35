# Leads that were not followed

Testers (models) saw each of these once, without a control, or found it by reading. None is confirmed or fixed.

| Area | Lead |
| --- | --- |
| Consensus | No receipt for 16 s without a fault, with 11 cold JVMs on 4 saturated cores |
| Consensus | A faulty leader may log a signed postponement whose new closing time has passed |
| Transfers | With 6 of 7 mirrors trickling, `archive` took 64, 71 and over 200 s, against 39, 67 and 69 s before hedging adapted to the link. `ServerPool.recordCongestion` counts its own hedge delays |
| Operations | `archive` of a data directory fails if the temporary directory is `noexec`. A node of 0.1.0 shows as unreachable, not as another release |
| Proxy | nginx sends HTML for 414 and large headers |
| Verifiers | Over HTTP, `audit` does not name an overlong response `file.size`, as the second verifier does |
| Certificate | An outage across the close counts only up to the closing time, as specified, even if a postponement follows |
| Storage | Logged plaintexts or accusations that every replica has lost are not computed again, and no blob is if its author never runs again |
| Forks | By reading, a running replica still exits if it fetches a decided block of another branch |
| Transport | After network outages, Vert.x 5.2.3 logged "Promise already completed" from its pool's timeout, for a request that had already got a connection or failed. No effect was seen, and random timeouts and disconnects did not reproduce it |
