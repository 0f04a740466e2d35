# The fault harness copied a disk before its process had stopped

**Found by** the scenario `mixer-kills-old-disk`, once, on a later branch with the same harness: a `checkpoint.*.tmp` vanished during the copy.

**Cause.** `kill -STOP` returns before the threads stop, and each first completes its system call.

**Fix.** `snapshot_disk` waits until `/proc` shows every thread stopped. Ignoring vanished files could copy a state that the disk never had.
No scenario changed.

**Cost.** None. **Test.** `ProcessStatesTest` covers the wait; the race itself was not reproduced on this code.
