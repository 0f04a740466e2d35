# `reissue submit` lost its receipt when only one replica answered

**Found by** a tester (model), on real processes, in the fix that reports superseded changes.

**Cause.** That check needs f + 1 statements, and its failure ended the command after the entry was logged and before the receipt was written.

**Fix.** The command writes the receipt, and says that it could not tell whether a later change has superseded it.

**Cost.** Such a receipt had no notes, which [outdated-close-in-letters.md](outdated-close-in-letters.md) corrects.

**Test.** `CompatibilityTest.reissueGetsItsReceiptFromOneReachableReplica`.
