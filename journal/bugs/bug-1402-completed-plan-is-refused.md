# Bug 1402: repeating a completed `recovery submit` failed

**Fixed. Found by** an independent model tester, and repeated on real processes: exit code 2, "has no valid certificate of the current epoch". The log was not affected.

**Cause.** [Bug 1230](bug-1230-plan-cannot-be-repeated.md) covered a repetition only until the plan's boundary commits. That boundary ends the plan's epoch, and `submit` checked the plan against the next one.
An operator whose first command had timed out could not tell success from an outdated plan.

**Fix.** If the latest epoch is of the plan's term, `submit` checks the signatures with the plan's epoch, sends no plan, and succeeds once its nonce has committed. A plan of any other term is refused as before.

**Test.** `ObserverPlanTest.aCompletedPlanCanBeSubmittedAgainWhileTheLogCommits` fails without the fix. On real processes the repetition now exits with 0.

**Cost.** None.
