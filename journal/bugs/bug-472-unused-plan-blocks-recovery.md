# Bug 472: an unused plan kept an emptied replica from recovering

**Fixed** before any release had `--give-up-height`.

**Found by** an independent model tester, by reading.

**Cause.** Members sign a plan with `--give-up-height`, and the log then resumes without it, because the absent member returns. The plan stays valid for that epoch. A replica refused it only if it held later blocks,
so anyone with the signatures could submit it to a replica that had just been emptied. That replica then ignored the running log's certificates, up to the given height.

**Fix.** A replica follows such a plan only if the plan names its process's nonce, or lists it as intact while its disk is trusted.

**Test.** `DiscardedLogTest.anUnusedPlanDoesNotPreventALaterRecovery`, which failed before.

**Cost.** A lost replica that restarts during a plan may copy given-up blocks from a holder, and must then be emptied. It could already do so before the plan reached it. Since replicas need a lease to copy, it [no longer does](../limits-of-plans.md).
