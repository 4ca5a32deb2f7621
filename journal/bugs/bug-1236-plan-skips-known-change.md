# Bug 1236: a second plan silently omitted a known revocation

**Fixed;** no release has it. **Found by** an independent model tester, on real processes.

**Symptom.** A first plan gave up configuration 1, and the resumed log revoked a stolen key as its own configuration 1. A second plan resumed a backup that has the first configuration 1. It carried nothing, and the stolen key spent 10^9.

**Cause.** `selectMissing` skips a change that does not apply. The fix of bug 1187 refused that only for `--record`.

**Fix.** Every known change that the plan's log lacks is either carried or counted by `--give-up-changes`. Only the promotion of a member that does not need it is skipped.
The revocation itself cannot be carried, since its signatures cover the configuration's number.

**Test.** `CarriedChangesTest.aKnownRevocationThatCannotFollowTheBackupsNeedsConsent`.

**Cost.** Such a backup needs that option.

**On real processes,** the tester's script now stops at that refusal of the second `propose`.
