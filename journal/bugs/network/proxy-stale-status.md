# nginx served a hung replica's last status without end

**Found by** a tester (model), by reading; `NginxTest#servesNoExpiredStatusWhileTheReplicaHangs` then showed it in nginx.

**Cause.** With `proxy_cache_use_stale updating`, one request waits for the replica while all others get the expired document. A paused
replica therefore looked ready.

**Fix.** The directive is gone.

**Cost.** Requests that arrive while the status is being renewed reach the replica, which has its own cache of one second.
