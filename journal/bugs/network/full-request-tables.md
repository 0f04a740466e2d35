# 256 networks could fill a table of voters' requests

**Found by** a review (model), by calculation, and shown by `PublicRequestTest.networksThatHoldTheReserveTooLeaveRoomForAnother`: with the table and its reserve
full, a network that held nothing got 503.

**Cause.** The reserve gives each network 1/256 of the capacity, and a free permit went to the next arrival. The queues behind the tables had the same rule.

**Fix.** A network without a permit waits with one request, and gets the next free permit before any network that holds one. The queues behind
the tables always admit such a network; the permits bound them.

Revoking a running request's permit was rejected: its handler would go on working, so the table would no longer bound the work.

**Cost.** With a full reserve, a refusal can take 15 s.

**Limits.** A refusal now takes one network for each permit and 4,096 more. The [queue of downloads](download-queue.md) is unchanged.

**Tests.** That test, and `FairShareTest.fullQueueAdmitsOneRequestOfANetworkThatHoldsNothing`.
