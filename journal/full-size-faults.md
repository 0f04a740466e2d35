# Faults at full size

**Questions that one machine cannot answer.** With 4,000,000 ballots and 40 mixers, how long does the count take if one mixer is killed, one restarts with an empty disk,
one cheats and the leader dies, and does the restarted mixer shuffle? How long does it take if ten mixers have 250 Mbit/s, and do all ten shuffle? The goals are 5 and 6 minutes.
Both depend on each trustee's own link and cores, so each needs the 48 machines of the target.

A first cluster of 48 had only AVX2, where cores bound the count and neither goal can be shown; it was given back unused. **A cheaper question first:** what does each fault cost, and
does any of them stall the count? That needs full-size lists, but only 20 mixers, of which four are slow.

**Question.** A holder with 250 Mbit/s needed 20 s for an output of 8.5 s, and its interface counted twice the bytes. Do fewer chunks in flight cure that? It depends on the round trip, which this
kernel cannot add, and on the number of relays: 47 machines of 2 cores with `RelayBenchmark`.
