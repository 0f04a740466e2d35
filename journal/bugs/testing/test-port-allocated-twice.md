# The replica's tests could give one port to two listeners

**Found by** a review (model) of the tests for races. No test was seen to fail for this reason.

**Cause.** `LocalElection.findFreeAddresses` binds port 0 and closes the socket. Until a node binds that port, a later call can get it again.
`WrongClockTest`, `NodeHealthTest` and `NginxTest` make such a call. In a script with the allocations of `WrongClockTest`, 23 of 5,000 attempts collided.

**Fix.** The method skips every port that it has returned before. Another process can still take a port in the meantime.

**Test.** `LocalElectionTest.allocatesNoPortTwice`.

**Cost.** None.
