# A failed passphrase change had changed the passphrase

**Found by** a tester (model), who failed the directory's fsync. The command exited 1, and only the new passphrase worked.

**Cause.** That fsync follows the rename. Its failure also skipped restoring the file's owner.

**Fix.** The command puts the old content back, and always restores the owner. If that write fails too, the message says which passphrase applies, and to keep both.
Exiting 0 was rejected: a power loss could bring back a passphrase that the operator has discarded.

**Test.** `SecretFileUpdateTest`.
