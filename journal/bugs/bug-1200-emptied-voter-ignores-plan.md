# Bug 1200: an emptied voter with rotated keys ignored a plan

Fixed; no release had it. **Found by** an independent model tester of the fix of [bug 1121](bug-1121-emptied-voters-with-rotated-keys.md), on real processes.
A member had rotated its replica keys before the backups, and another record followed them. Its emptied replica started before the others. `recovery submit` then failed with "0 replicas have a trusted disk", and no log named the cause.

**Cause.** To find its keys, the replica adopted all retained boundaries, also the one above the backups. Its report did not show that boundary, so the plan did not give it up, and `RecoveryHandler` took the plan for one of an epoch that had ended.

**Fix.** It adopts boundaries only up to the first configuration that lists its keys. A plan that resumes an earlier epoch cannot name this process anyway, since that epoch lists other keys.

**Test.** `CarriedChangesTest.anEmptiedVoterWithRotatedKeysThatStartsFirstFollowsThePlan`, which failed before the fix. The tester's unchanged script held on real processes, in one run.

**Cost.** One lookup of the keys for each adopted boundary. Not measured.
