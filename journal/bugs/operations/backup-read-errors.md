# `backup` and `restore` blamed the target for a read error

- **Found by** a tester (model), who injected EIO: "cannot write BACKUP/...".
- **Cause.** The JDK names no path in a read error, and the writer added its own to every such error.
- **Fix.** The source's stream names its file. It costs nothing.
- **Test.** `ChecksumsTest`.
