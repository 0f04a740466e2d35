# A postponement was reported as stored after its write had failed

**Found by** a review (model), and then reproduced by the test below, on a real listener.

**Cause.** `PendingPostponements` logged the failed write and answered `postponement_pending` from its table in memory. A repeated
submission found the entry in that table and skipped the write, so a restart lost it.

**Fix.** A replica answers `postponement_pending` only after a successful write, and each submission tries the write again. While
the board is down a failure is a 500, so `postpone submit` does not count that replica. A running board still gets the entry.

**The same kind.** A file that could not be read at the start was ignored until the next start. It is now read again until it
succeeds. `postponementThatIsUnreadableAtTheStartIsReadAgain` covers that, and times out if the rereading is removed.

**Cost.** None.

**Test.** `PendingPostponementsTest.postponementIsPendingOnlyOnceItIsStored`.
