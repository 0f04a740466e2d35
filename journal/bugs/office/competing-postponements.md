# A pending postponement was promised an effect that it did not have

- **Found by** a tester (model). A postponement was submitted just after the board stalled, and a longer one with the same sequence number 15 s later. Both commands said
  "takes effect if the board returns", and the shorter was logged in 2 of 3 runs.
- **Cause.** The first was already in consensus, where a replica may be locked on its block, so it cannot be withdrawn. The second's signatures cover its sequence number.
- **Fix.** The message and the manual state the condition. The behaviour is unchanged: the longer one is reported as obsolete, and must be proposed again.
- **Test.** None, since only a text changed.
