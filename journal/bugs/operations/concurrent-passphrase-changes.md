# Two concurrent passphrase changes both reported success

- **Found by** a tester (model). One of the two new passphrases did not open the key.
- **Cause.** Each run replaced the file that it had read before the other's change.
- **Fix.** The replacement holds a lock file, and fails if the key file was modified after it was read. A lock on the key file itself would not survive its rename.
- **Cost.** A run that is killed in that second leaves `KEY.lock`, which the next run names.
- **Test.** `KeyCommandTest#onlyOneOfTwoConcurrentChangesSucceeds`.
