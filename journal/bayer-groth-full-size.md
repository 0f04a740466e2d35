# The main job at full size, under manifest version 4

**Question that one machine cannot answer.** With the Bayer-Groth proof, how long do 4,000,000 ballots with 10% revotes take through 40 mixers and 7 replicas,
how large is the board, does it pass an audit, and where does the time go? One machine holds neither 47 trustees nor their links. The smallest cluster is one 8-core
machine for each trustee and one for the load: 48. Before it, six small machines check that the tools work with real host names.

**Second question.** The first run showed that an output and its proof take 5 s on a wire that needs 2.7. Which request windows and chunk sizes fill the links of 47
trustees? Loopback has neither a rate nor a round trip, and the stripes depend on the trustee count, so the relay runs alone on 47 machines of 4 cores.
