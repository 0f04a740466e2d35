# A restart loop filled the disk with damaged databases

**Found by** a tester (model). Under a lasting read error, each start set one more database aside.

**Cause.** None is deleted, because any may hold the last copy of a block, and nothing limited their number.

**Fix.** With ten of them, a start that finds further damage exits and moves nothing. Deleting the oldest or smallest was rejected: while reads fail, nothing shows that it is redundant.

**Cost.** After the eleventh real damage, the operator must delete some of them.

**Test.** `WriteAheadLogTest.damageAtEveryStartFillsTheDiskOnlyUpToALimit`.
