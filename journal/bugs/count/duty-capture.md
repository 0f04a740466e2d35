# Duty threads that other parties could hold

**Problem.** Three duties read a lease holder's announced output before it is logged, and asked the replicas for whatever the relay
did not deliver. For an unlogged blob, the only source may be a Byzantine replica, and one 503 earned it 30 attempts for each chunk. By
calculation, it could hold those threads for 14 to 45 minutes at 4,000,000 ballots, and the next holder would miss its lease.
`DutyCaptureTest` reproduced the read on the old code. No duration was measured.

| Option | Result |
| --- | --- |
| A deadline on the whole read | Not built. It must exceed an honest download on a slow link, so it would still cost the next holder most of its lease |
| Fail an unlogged read at the relay's first failure | Not built. An honest holder that only the replicas can reach would make every trustee discard its decoded chunks |
| Wait for the end of the lease; then read from the replicas if the blob is logged, and fail otherwise | Chosen. A logged blob has f + 1 honest copies |

A list of every shared resource, now in `design/trustees.md`, showed more of the same kind:

| Fault | Change | Test; does it fail on the old code? |
| --- | --- | --- |
| One replica's 503 caused 30 attempts | It takes f + 1 replicas. Readers of mirrors keep the old rule, since their list of URLs need not contain f + 1 working ones | `BlobTransferTest`; yes |
| A replica's answer to an earlier request cleared its suspicion, so it could cost a hedge delay again and again | Only a later request clears it | `ServerPoolTest`; yes |
| Downloads of an expired lease went on for three hedge delays, 7.5 s at the target | They end with the lease | `RelayTest`; not run |
| A holder could announce an earlier, logged output, whose readers then waited for that holder | Refused; the holder uploads directly | `RelayTest`; not run |
| The proof of a discarded early shuffle ran to its end, beside the real proof | Its thread is interrupted, and its loops start no more tasks | `ParallelismTest` covers the loops; new interface |
| The next holder finished downloading a rejected output before it used its own lease | The early shuffle has its own thread | `DutyCaptureTest`; not run |
| A mixer's checkpoint route had no quota for each trustee | 4 requests | None |

**Left.** A holder that logs its shuffle but relays nothing still delays readers by three hedge delays, and then loads the replicas. A replica
that answers the log follower just before the hedge delay costs up to 1.5 ticks in each rotation. An early shuffle can replace the factors
of a trustee's second attempt, which then computes them within that lease.
