# The main job at full size, under manifest version 4

**Question that one machine cannot answer.** With the Bayer-Groth proof, how long do 4,000,000 ballots with 10% revotes take through 40 mixers and 7 replicas,
how large is the board, does it pass an audit, and where does the time go? One machine holds neither 47 trustees nor their links. The smallest cluster is one 8-core
machine for each trustee and one for the load: 48. Before it, six small machines check that the tools work with real host names.
