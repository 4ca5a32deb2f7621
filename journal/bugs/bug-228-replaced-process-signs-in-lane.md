# Bug 228: replaced processes that woke made their replacements untrusted

**Found by** an independent model tester, who tried to break the fix of [bug 183](bug-183-frozen-host-forks-log.md).

**How it showed.** Frozen hosts were replaced, and later woke briefly. At their next start the intact replacements were untrusted, and the log halted until a plan.

**Causes.**

1. Doubt held a disk back only in tier 2. The woken process still voted in its lane, which could also fork it, and the replacement took that vote for a rollback of its own disk.
2. A replacement that restarted before its lane had recovered took its earlier disk's lane votes for a rollback too. That needed no frozen host.

**Fix.** Lanes follow the rules of tier 2. An untrusted disk's lane nonce is tagged, a second one follows its claim, and a batch with such a nonce casts doubt. An answer to a lane's view waits for its base.
Until its disk is confirmed, a replica signs nothing in its lane, not even what is endorsed. An unknown signature counts as a rollback only in a tier for which the disk is trusted.

| Rejected | Why |
|---|---|
| Only hold the lane back while tier 2 is in doubt | The woken process votes in its lane before it has fetched the block with the nonce |
| Let a lane's signature distrust only the lane (on paper) | It can be the only sign that a whole machine was rolled back |

**Tests.** `ReplacedProcessTest.replacedProcessesSignNothingAndLeaveTheirReplacementsTrusted` and `.aReplacementThatRestartsBeforeItsLaneHasRecoveredStaysTrustedInTierTwo` failed before the fix.

**Cost.** A replacement votes in its lane only after tier 2, and a disk in doubt pauses in both. A lane's validator that lacks a new view's base fetches it before it answers, instead of before it votes.

**Limit.** A woken process that stays connected, with a quorum of others, recovers as a replacement and supersedes the new host. A frozen process of 0.2.0 knows none of these rules.
