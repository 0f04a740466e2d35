# The fault tests ran neither the default rules nor the strongest staller

**Found by** a review (model).

**Simulator.** It ran version 2 with a deadline. `--default-rules` runs version 3 as a new election has it, and seeds 0 to 299 pass. The first block also
holds the ticks of one suspension window, or the gap after the ceremony would suspend every election for 15 minutes. Other seeds are unchanged.

**Staller.** Stalling mixers sent no heartbeats, so no run reached the end of a budget. `stalling-mixer-sends-heartbeats` does on real processes with the
default turns: it passed in 1,127 s, with two expired leases of 1,024 to 1,070 s together. `StallingMixerTest` runs the real duties with a faster clock.
No product code changed.
