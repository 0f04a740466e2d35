# The package refused encodings that a checkout reads

**Found by** a tester (model): `--encoding MacRoman` and `windows-1255`, `-1256` and `-1258` exited 2.

**Cause.** They are in `jdk.charsets`, a service provider that `jdeps` cannot see.

**Fix.** The runtime includes that module.

**Cost.** A slightly larger package.

**Test.** `LaunchScriptTest#modulesOfThePackageDecodeExtendedCharsets`.
