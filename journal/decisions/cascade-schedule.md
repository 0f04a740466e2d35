# Who gets the next lease

**Problem.** The draft said that replicas get a lease "while no mixer can", that attempts continue while a committee is
below its floor, and that a lease names the hash of its input. Each needed a sharper rule. The comparisons are on paper;
`CascadeTest` has the cases.

| Question | Option | Result |
| --- | --- | --- |
| When may a replica shuffle? | Whenever no mixer is ready | Replicas see the close first, so they can be ready first, and a run without faults pays for up to 3 steps that it does not need |
| | Only once a mixer is excluded, out of attempts, or absent with the grace spent | Chosen. With a dead mixer the total is still the grace plus 3 steps, because the grace does not run during a lease |
| How many attempts below the floor? | 3 | Three long outages of honest mixers would void the election |
| | Unlimited | A trustee could append to the log and to the lease history without bound |
| | 100, with the duration doubling up to 16 times the first | Chosen. At 4,000,000 ballots and the default timeouts, a trustee uses them up after 23 hours of holding leases |
| What is the hash of the first input? | A labelled hash of the ballots | Colluders can undo their shuffles and restore the first input under its blob id. One list would have two names and two generations, so an honest mixer would publish two shuffles of it |
| | The id that it would have as a blob | Chosen |

**What remains.** A mixer that posts `Ready` and then stalls costs its first lease and one of twice the length: 162 s at
4,000,000 ballots with the defaults. A mixer that has crashed costs at most one lease and the shared grace.
