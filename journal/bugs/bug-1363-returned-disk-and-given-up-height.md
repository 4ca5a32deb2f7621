# Bug 1363: a plan with `--give-up-height` counts a returned member that does not follow it

Open. **Found by** the tests of [bug 1361](bug-1361-returned-disk-gets-no-lease.md), in the simulator. It was not run on real processes.

**Symptom.** A named process restarts after the signatures, and an ignored member returns with an intact disk. `submit` accepts the plan, and the term never begins. Nothing is lost, and the members must sign a new plan.

**Cause.** `RecoveryPlanner` counts the returned member. `TopLayer.onRecoveryPlan` follows a plan that gives up certificates only if it lists the process, since the log may have resumed without that plan.

| Considered, not built | Why |
|---|---|
| Let the member follow the plan | It would ignore the blocks of a log that has resumed, up to the given height |
| Refuse the plan | Once the term has begun, that member votes only if `submit` gives it the plan, and no report shows the term before its first certificate. The refusal would need a second plan too |

**Test.** `ReturnedDiskTest.anIgnoredMemberCompletesTheQuorumOfAPlanThatGivesUpAHeight` is expected to fail.
