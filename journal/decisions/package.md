# What the package's runtime contains

**Problem.** Operators must be able to check a package by rebuilding it, and it must carry nothing of the build machine.

| Part | First version | Choice |
| --- | --- | --- |
| Trust store | `jlink` copied the build machine's, with any private issuer | Removed. Clients read the target system's PEM file, which also gets its updates |
| The JDK's class-data archive | Differed between builds, because it records the time of `lib/modules` | Dumped after fixing that time. Of 17 dumps, 16 were equal; the cause of the other is unknown. Kept for start-up time, and documented as replaceable |
| An application cache | Not built into the package | See [command-start-up.md](command-start-up.md) |

Two clones in different directories gave equal checksums for every other file, in two pairs of builds.
