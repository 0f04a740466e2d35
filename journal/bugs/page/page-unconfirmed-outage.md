# The public page announced an outage on one replica's word

**Found by** a tester (model), in Chromium: one replica said `rejoining`, and the others were unreachable for the viewer.

**Cause.** Without an agreed status, the watcher reported an outage if no received status was live, however few there were.

**Fix.** That takes f + 1 replicas too.

**Cost.** In a real outage that leaves at most f replicas, the page says only that the status is not confirmed.

**Test.** "f replicas cannot announce an outage while the others are unreachable" in `requests.test.ts`.
