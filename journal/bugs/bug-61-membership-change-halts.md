# Bug 61: adding a member could stop the log

**Fixed** under protocol version 4: a new member is a [learner](../learners.md) until it has caught up. A crash after its promotion is an ordinary fault, and the limit below stands. The rest of this page is older.

**Found in** the project's own docs. **Fixed in part.**

**How it showed.** Going from four members to five raises the quorum from three to four. If a member failed after the readiness check, or a faulty entry replica skipped the check,
the log stopped until that member returned or the new bank started its replica.

**Cause.** A new member counts from the boundary on, but its replica exited with 2 until then. Every addition thus began with a crashed member, for as long as its operator took.

**Fix.** The replica now waits for its record, and the procedure starts it before `submit`. With at most `f` other faults the log then pauses only while it catches up, whatever the check said.

**Still open.** Nothing forces the bank to start first. If it does not, it is one fault more than `f`, and the log waits as before. These were rejected on paper:

| Option | Why not |
|---|---|
| The leader or the voters repeat the check | A liar passes any check and then stops voting |
| Require a quorum of old members beyond `f` | Four members could never become five |
| A member that counts only once it has caught up | It removes this trigger, but changes the configuration that every verifier derives. There was no attempt |
| Refuse the record until the new replica answers | It can stop a moment later. It would also refuse the procedure of 0.2.0, whose replica could not start before its record |

No protocol lets five members commit while two are silent. Three would have to be a quorum, and two such quorums can share only the one liar, which then forks the log.
No rule at the admission avoids that state either. Whatever the new replica must do to be admitted, it can do that and crash as the boundary commits, and from then on the others get the same messages as if it had never started.
A rule can only turn "never started" into "crashed", which is two faults with `f = 1`. That would still guard against an operator's mistake, but needs a replica that speaks to the cluster before it is a member, and was not built.
The wait loses nothing, and ends when either replica starts.

**Tests.** `GovernanceCommandsTest.aNewMemberThatRunsBeforeItsRecordReplacesOneThatFailsAfterTheCheck`.
`GovernanceSimulationTest.theLogOutlastsOneCrashAfterAddingAMemberThatNeverStarts` is expected to fail.

**Cost.** A member id that is too high makes `start` log a warning and wait, instead of exiting with 2.
