# Keeping the links busy between steps

**Question that one machine cannot answer.** An output took 3.3 to 4.4 s on a wire that needs 2.1 s. Is that the network's own limit, the congestion control,
a few slow stripes, or the CPU? This kernel cannot delay packets, and the stripes depend on the trustee count, so the smallest cluster is 47 small machines.
