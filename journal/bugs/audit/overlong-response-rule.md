# Over HTTP, `audit` called an overlong file unavailable

**Found by** a tester (model). A static mirror's chunk with one more byte broke `file.unavailable`; the specification names it `file.size`.

**Cause.** The HTTP client reported its size limit like a network failure.

**Fix.** The failure has its own type, which `HttpCopy` maps to the rule. An overlong error page stays `file.unavailable`.

**Cost.** None.

**Test.** `MirrorTest#overlongResponseBreaksTheSizeRule`.
