# Bug 1058: a revoked empty instruction blocked its stream

**Found by** an independent model tester. After a recovery plan, the documented retry of a payment had no result, because the identifier before it had been closed unsent.

**Cause.** The plan revoked the whole bundle, including the client's own empty instruction, whose future no caller holds. The fillers of `retryAll` had the same fault.

**Fix.** `Batcher` sends a revoked filler again. It moves no money, so that is safe even if its token has lost a conflict.

**Test.** `RetryAdviceTest.aPlanThatRevokesAnEmptyInstructionLeavesNoGap`, which hung before the fix. The tester's script held. The cost was not measured.
