# When a step of the key ceremony ends

**Problem.** The draft rule was: a step ends when all have taken part or, after a timeout, once the floor has. Written as
a state machine it left three cases open. They were found on paper, and each is a test in `CeremonyTest`.

| Option | Result |
| --- | --- |
| The dealer set is fixed when dealing ends | Deadlock. Two Byzantine and three honest replicas deal, dealing times out, and the two never confirm. Only dealers' confirmations count, so 5 is unreachable even after the other two honest replicas arrive |
| Deals are valid until polls open | Live, but each of 7 late mixers can replace a confirmed key just before the opening, without being shown to have cheated |
| Deals are valid until the key is confirmed, and a late one starts a new round | Chosen. Each member deals once and is removed once, so n members cause at most 2n rounds |
| A confirmation names only the dealer set | A late deal followed by its removal restores the set, and makes logged confirmations valid again |
| It names the round too | Chosen |
| The timeout runs from the first tick | If the board starts long before the mixers, dealing ends at exactly the 33rd deal, and the last 7 are not awaited at all |
| The timeout runs from the moment the floor is reached | Chosen. The others always get a whole timeout |

**What remains.** A cheating dealer and an accomplice can hold back a complaint until just before the opening, and delay
it by one confirmation round. Each such delay removes one dealer, with public evidence.
