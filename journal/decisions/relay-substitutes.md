# Who sends the chunks of a faulty relay

**Problem.** Every mixer fetched a skipped relay's chunks from the replicas. With 13 mixers and 2 replicas skipped, each honest replica
would send 2.5 copies of a step (calculated). Suspensions covered 11 relays for 7 leases, so 15 faulty relays cost a hedge delay in every step.

**Decision.** Each chunk has two substitutes among the mixers. The first fetches it from a replica, and the other mixers ask a substitute.
Counting the requests of the plan (`StripePlanTest`), the busiest honest trustee then sends 949 chunks of 734, or 1.29 copies; the guess was
under 1.25. Suspensions have 15 slots and do not expire. A replica waits one hedge delay for a backup, instead of two, before it asks the holder.
**None of this has been timed.**

| Rejected, by calculation | Reason |
| --- | --- |
| Three substitutes | Faulty mixers may request every chunk that the plan allows them: 1 more copy from each honest mixer, against 0.7 with two |
| Replicas ask the holder directly for a skipped relay's chunks | With 15 skipped, the holder would send 3 copies |
| Trying both substitutes for one chunk | Two stalling ones would cost four hedge delays |
| No eviction among failed relays | A holder could fill all slots with honest relays by starving them, and faulty ones would never be suspended |

**Costs and gaps.** One holder can now get 15 honest relays suspended for the rest of the cascade. If three of them are replicas, later holders
send about 1.3 more copies (calculated). A relay that restarts once stays suspended too. Senders do not serve requesters round-robin, and a
logged blob that a trustee lacks still comes from the replicas.
