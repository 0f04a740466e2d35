# Preflight passed another replica's board

**Found by** a tester (model), who copied a donor's board and omitted `--adopt-copy`. `run` refuses that directory.

**Cause.** Preflight opened neither the database nor the trustee's records.

**Fix.** The check `owner` reads both owners, without a lock or a write, through the code of the start. Damage passes, because a start repairs it.

**Test.** `PreflightCommandTest.failsOnAnotherNodesBoardOrRecords`.
