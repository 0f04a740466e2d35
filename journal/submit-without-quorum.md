# `reissue submit` lost its receipt when only one replica answered

**Found by** a tester (model), on real processes, in the fix that reports superseded changes.

**Cause.** That check needs f + 1 statements, and its failure ended the command after the entry was logged and before the receipt was written.

**Fix.** The command writes the receipt, and says that it could not tell whether a later change has superseded it.

**Cost.** Such a receipt has no notes, so the letter commands cannot refuse it.

**Still open, from the same tester.** A superseded embargo extension is called "in effect", and so is a superseded postponement if fewer than three replicas
answer. A reprint states an outdated close unless it gets the latest postponement's receipt. `extend-embargo propose` ignores earlier extensions.
A close typed as `+00:00` in a winter at `+01:00` is printed in UTC.

**Test.** `CompatibilityTest.reissueGetsItsReceiptFromOneReachableReplica`.
