# Bug 289: a record stays refused after a member has run as twins (open)

**Found by** the simulator, on commit `546a142c`: seeds 512384, 512832 and 514364, of 5,000 with `--governance`. Each starts with four or five members, one of which runs as twins.
The log commits, but a record is not in effect after 30 s.

**Cause.** Not fully traced. In the two traces that were read, one member answers none of the last readiness queries, as in [bug 55](bug-55-starved-streams.md).
Whether the record needs that member, and whether the fixes of bugs 228 to 232 keep it untrusted, was not checked.

**Fix.** None tried.

**Test.** `SimulateCommandTest.aRecordIsOrderedAfterAMemberHasRunAsTwins` is an expected failure. **Cost.** None.
