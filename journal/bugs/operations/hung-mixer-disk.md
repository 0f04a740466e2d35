# A mixer whose disk hung stayed ready

- **Found by** a tester (model), who blocked `fsync` on 2 of 4 mixers. `/readyz` and `status --require-ready` passed for 105 s, and the count then stalled.
- **Cause.** Readiness knew only writes that had returned an error.
- **Fix.** A write that has not returned for 30 s is a failure too.
- **Cost.** None. Such a mixer still sends heartbeats, so replicas wait for it as for any running mixer.
- **Test.** `WriteMonitorTest`.
