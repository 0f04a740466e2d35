# A package extracted over another ran classes of both

**Found by** a tester (model). `--version` and the checksums passed, while old jars came first; one such audit refused a valid election.

**Cause.** Jar names hold versions, the class path is `lib/*`, and no document said how to upgrade.

**Fix.** The launcher refuses a jar that `SHA256SUMS` does not list. Building the class path from that file was rejected, because `runtime/` would stay mixed.

**Cost.** The package needs its `SHA256SUMS` to start.

**Test.** `LaunchScriptTest#packageRefusesAJarOfAnotherRelease`.
