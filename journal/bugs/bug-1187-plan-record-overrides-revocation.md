# Bug 1187: a proposer's `--record` displaced a signer's revocation

Fixed; no release had it. **Found by** an independent model tester of the fix of bug 1048, on real processes. A revocation had voided a signed proposal of the same number.
The proposer passed that proposal, the signers passed the revocation, all commands succeeded, and the stolen key spent 10^9.

**Cause.** A record in the plan counted as known to every signer, ahead of the signer's own. A record that then did not apply was skipped in silence.

**Fix.** Only boundaries and the signer's own `--record` count. A record that cannot follow the others is an error.

**Test.** `CarriedChangesTest.aRecordThatNoBoundaryProvesNeedsTheConsentOfEachSigner`, which failed before the fix. An older case signed a plan from `--record` without that option, which pinned the removed rule, and now passes it.

**Cost.** Every step needs the option.

**On real processes,** the tester's unchanged script held in one run: `show` and all three `sign` commands exited with 2.
