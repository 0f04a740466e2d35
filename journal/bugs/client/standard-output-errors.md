# A report that could not be written exited 0

**Found by** a tester (model): `audit > report.txt` on a full disk left an empty file. The second verifier did the same.

**Cause.** Java's `PrintStream` and Node's `console.log` ignore write errors.

**Fix.** Every command checks standard output before it exits, and the second verifier awaits its write. Both then exit 1.

**Not changed.** After a full disk, `keygen`, `export result` and `registrar letters` leave a file or directory that their retry refuses to
overwrite. The message names it, and deleting outputs unasked could lose a key.

**Cost.** A reader that closes its pipe early can cause exit status 1.

**Tests.** `LaunchScriptTest#failsIfTheResultCannotBeWritten`, and "cannot write its report" in `verifier-files.test.ts`.
