# The public page blamed the viewer's connection for the servers' errors

**Found by** a tester (model): with proxies that answered 502, it said "Check your connection".

**Cause.** The watcher treated a poll without a status as one without a response.

**Fix.** It notes whether any server responded, and the page then attributes the failure to the servers.

**Cost.** None.

**Test.** "a watcher distinguishes error responses from a lost connection" in `requests.test.ts`.
