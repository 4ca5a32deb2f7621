# Bug 1188: one lying proposer had a plan apply an expired proposal

Fixed; no release had it. **Found by** an independent model tester of the fix of bug 1048, on real processes. The proposal added a member with opening balances, and nobody passed an option.

**Cause.** Signers accepted a record of the plan unless it had expired before the last kept commit. The proposer lowered that time by leaving the commit out of the file.

**Fix, test and cost** are those of [bug 1187](bug-1187-plan-record-overrides-revocation.md). The comparison of times is deleted.

**On real processes,** the tester's unchanged script held in one run: `show` and all three `sign` commands exited with 2.
