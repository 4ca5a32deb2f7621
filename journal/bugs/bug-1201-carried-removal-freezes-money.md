# Bug 1201: a carried removal froze the leaving member's money

Fixed; no release had it. **Found by** an independent model tester of the fix of bug 1048, on real processes.
A plan from backups dropped the payment that had settled a member's account, and carried its removal. The account kept 10^9 for good, and the summary showed only the proposal's hash.

**Cause.** A removal is the one change that relies on the instructions before it, and the plan carried it like any other.

**Fix.** `propose`, `show`, `sign` and `submit` refuse a carried removal unless `--close-accounts-of` names the member. The refusal also states the `--give-up-changes` that keeps the member.
The commands do not try to tell whether the accounts are empty: no balance can be read while the log is stopped.

**What remains.** Each record builds on the previous configuration, so giving up a removal gives up the later revocations too. Without a later backup, the members must choose between frozen balances and repeating those.
A review found no fix within the format: a record is valid only under its own number, so skipping one needs new signatures for all later ones, which is what repeating them gives. The commands refuse until the members have chosen.

**Test.** `CarriedChangesTest.aCarriedRemovalNeedsConsentThatNamesTheMember`, which failed before the fix.
The tester's script was adapted to run `propose` first, and to pass the `--give-up-changes 1` that its refusal names. It held on real processes, in one run: the repeated payment emptied the account.

**Cost.** The option is needed even if no payment was dropped.
