# Two published builds called themselves 0.2.0

- **Found by** a tester (model), who upgraded one of four replicas from `c8ae316`. `status --require-ready` passed, and an outage then lost a stored postponement.
- **Cause.** Nodes compared only the Maven version, and the builds have different rules for valid proposals.
- **Fix.** The release has a build number, as in `0.2.0+3`. A hash of the jars was not chosen, because operators who build one source with different JDKs would get a false alarm.
- **Cost.** The number must be increased by hand for each published build of a version.
- **Test.** `NodeHealthTest` requires a release that no earlier build reports.
