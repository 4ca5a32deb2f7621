# Bug 154: a record that could not be deleted led to a second payment

**Found by** an independent model tester, who tried to break the fix of bug 153. With the first receipts' directory read-only, a retry printed `saved` and exited with 2. A plain rerun then paid again.

**Cause.** The copy beside the key was deleted first, and the failure of the next deletion became the exit code.

**Fix.** That copy goes last, and a failure is only reported. The advice no longer repeats an option, or names a retry's own expiry.

**Test.** `RepeatedSubmitTest.aCopyThatCannotBeDeletedNeitherFailsTheRetryNorEndsTheProtection` failed before the fix.

**Cost.** None.
