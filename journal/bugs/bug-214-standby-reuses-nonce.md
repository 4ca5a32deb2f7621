# Bug 214: a frozen host that had seen its replacement's nonce forked the log

**Found by** an independent model tester, who tried to break the fix of bug 183.

**How it showed.** Two replacements were suspended after they had sent their nonces. The earlier hosts returned, saw those commit, found no other claim, and went on. Later they froze again, and the replacements resumed and voted.
When the earlier hosts woke once more, they settled a second payment at a used index.

**Cause.** The nonce casts the doubt, but the claim resolves it, and the claim could be stored any time later. No block followed it.

**Fix.** Once its claim is stored, a replacement has a second nonce committed before it signs. An earlier host must pass that block, and then finds the claim. Under a plan no quorum exists to commit it, so that step is skipped.

The tester's proposal, that the earlier disk answer with a higher claim, was rejected on paper: a disk that really is superseded would outbid its replacement.

**Test.** `SupersededDiskTest.aReplacementVotesOnlyAfterANonceThatFollowsItsClaim` failed before the fix.

The new trajectory exposed a wrong set-up in `SnapshotLiarTest`. It wiped its disk at the boundary, when offers have no boundary to forge, and no liar was asked in the other four attempts. It now waits for a state after the boundary.

**Cost.** A replacement votes one commit later, or one more stall later if it needs endorsements.
