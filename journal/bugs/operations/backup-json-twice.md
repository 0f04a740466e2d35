# `backup --json` printed two objects

**Found by** a tester (model), on a replica that lacked a logged blob.

**Cause.** A regression from the check for logged blobs. The command printed its summary and then threw, which adds an error object.

**Fix.** The message goes to standard error, and the command returns 1.

**Test.** `DataDirectoryTest#backupThatLacksALoggedBlobFailsButRestores`.
