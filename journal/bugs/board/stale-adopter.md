# The replica that adopted a disk became stale again

**Found by** a tester (model), by reading.

**Cause.** A damaged disk can hold one block more than every survivor. Its replica shows the adopter the adopter's COMMIT from that block's certificate. The copy lacks
that vote, so the adopter took its disk for rolled back. Four replicas could vote, and the board stayed stalled.

**Fix.** The adopted disk answers only for votes above the donor's height. Adoption already assumes that votes at that height are lost, and keeps the donor's prepared block for
them. No certificate can be higher, since it would need a survivor's vote.

**Cost.** A rollback of the adopter's disk is not detected from its votes at that one height.

**Test.** `BoardTest.adopterVotesAlthoughADamagedDiskHoldsItsLostVote`.
