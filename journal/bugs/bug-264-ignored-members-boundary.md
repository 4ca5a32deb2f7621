# Bug 264: `--ignore-member` did not ignore a member's boundaries

**Found by** a model developer, who checked what the fix of bug 221 changes for `recovery`.

**How it showed.** Three of four members restored backups of the previous epoch. With `--ignore-member` for the fourth, 4 of 8 runs of `recovery propose` said "0 replicas answer in epoch 1".
Asking a quorum for boundaries, as commands do since bug 221, would have made that three in four.

**Cause.** The commands dropped that member's report, but could still take the epoch from it.

**Fix.** They do not ask it for boundaries. `recovery sign`, which finds the epoch in the same way, takes the option too. All 8 runs now pass.

**Test.** `IgnoredMemberTest`.

**Cost.** None. The boundary still counts if another member has committed it, or if `--bootstrap` names the ignored one.
