# `key passphrase` failed after changing the passphrase

**Found by** a tester (model). As root without `CAP_CHOWN`, the command exited 1 and left a key with the new passphrase and the wrong owner.

**Cause.** The owner was set after the rename, outside the rollback, which could not have restored it either.

**Fix.** The temporary file gets the owner before the rename. That costs one more fsync if the owner differs.

**Test.** `SecretFileUpdateTest#fileIsUnchangedIfItsOwnerCannotBeSet`.
