# Bug 289: a record stays refused after a member has run as twins

**Fixed.** The check before a record now counts the member that the record changes, so no single member is needed; see [learners](../learners.md). Why the twins stayed behind was not traced, since a liar may stay silent anyway. The rest of this page is older.

**Found by** the simulator, on commit `546a142c`: seeds 512384, 512832 and 514364, of 5,000 with `--governance`. Each starts with four or five members, one of which runs as twins.
The log commits, but a record is not in effect after 30 s.

**It is a regression.** `simulate --governance --members 5 --seed 600001 --runs 2500` has no stuck record on `399b601d`, and five on `546a142c`: 600164, 600296, 601082, 601488 and 601529.

**Cause.** Partly traced. In seed 600164, the record changes member 0, so the readiness check counts only members 1 to 4. Members 1, 2 and 4 answer the last queries, and the liar, member 3, does not.
At the end, peers still send it blocks of both epoch 0 and epoch 2, so both twins appear to be running and behind.
The suspect is `f13dea50` (bugs 228 and 230 to 232), which makes a disk that sees its twin's signature a replacement. That was not confirmed by a bisection.

**Fix.** None tried.

**Test.** `SimulateCommandTest.aRecordIsOrderedAfterAMemberHasRunAsTwins` is an expected failure. **Cost.** None.
