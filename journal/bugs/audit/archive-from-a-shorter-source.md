# An interrupted archive was left invalid by a shorter source

**Found by** a tester (model). The repeated run wrote the shorter checkpoint, and then failed at its own earlier files, which "do not belong to the board".

**Cause.** Only the checkpoint file showed that a directory holds a longer log, and an interrupted run has none.

**Fix.** A full bundle beyond the source's log shows it too. The run is refused before it writes, with the cause and the remedy, and the directory stays resumable.

**Rejected.** Deleting the later files: an archive whose checkpoint is damaged looks the same, and may be the only copy of those entries.

**Cost.** A download from the shorter source needs another directory.

**Test.** `SeveralSourcesTest#shorterSourceLeavesAnIncompleteLongerArchiveResumable`.
