# The largest election on separate machines

**Question that one machine cannot answer.** Do the relay, the timeouts, consensus and the memory of seven replicas and ten mixers scale in proportion to the ballots, and does casting stay as fast as the log grows?
A replica's 24 GB of disk hold 14,000,000 voters with 10% revotes and ten shuffles, so the smallest cluster is 18 machines.
