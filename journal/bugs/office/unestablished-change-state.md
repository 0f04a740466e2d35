# `submit` called a change "in effect" without having established it

- **Found by** a tester (model), on seven replicas.
- **Showed as** "The change is in effect" and `"superseded": false` for every superseded embargo extension, and for a superseded
  postponement if fewer than three replicas answered.
- **Cause.** The state was a boolean whose default was "not superseded". Extensions never overrode that default, and a failed read of the schedule
  became "0 postponements". The status document did not have the embargo time.
- **The same kind,** by reading: replicas that were rejoining, cut off or serving another election counted towards f + 1, as did one replica under several URLs.
- **Fix.** `ChangeState` has a third value, `unknown`, and each kind of proposal must determine its state. `ScheduleReports` needs f + 1 distinct
  replicas of this election that hold the entry and are ready or finished. The status document has `embargo_time_ms`.
- **Cost.** `submit` waits up to its timeout for replicas that answer but lag. With too few replicas the state is `unknown`, and so is an extension's at replicas
  of an earlier release. `--json` then omits `superseded`. Status documents are unsigned, so the state is only as good as the URLs.
- **Tests.** `OutageCommandTest.supersededEmbargoExtensionIsNotInEffect`, `SupersededProposalTest.oneReplicaEstablishesNoStateButStopsOutdatedLetters`
  and `CompatibilityTest.supersededPostponementIsNotInEffectAtOneReachableReplica`.
