# Idle connections blocked the demo's page server

**Found by** a tester (model): under a limit of 2,048 open files, 3,000 idle connections kept the page from loading.

**Cause.** The demo's listener used the limits for 131,072 descriptors, so it ran out of them before it evicted a connection.

**Fix.** `ListenerLimits.createPublic` fits the limits to the process, for replicas and the demo alike. The other listeners already
had a budget, except the warm-up's private one, which accepts one key.

**Cost.** None.

**Test.** `DemoPageServerTest` repeats the case in a process with 512 descriptors. Before the fix, a request timed out.
