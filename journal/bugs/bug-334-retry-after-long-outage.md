# Bug 334: a retry after an outage longer than the retention paid again

**How it ended.** Fixed: a late retry gets its first answer or "outcome unknown". See [permanent-keys.md](../permanent-keys.md).

**Found by** an independent model that read this journal. The docs told callers to stop retrying before the retention ended. But a caller
that got no answer retries when the log is back, however long that took.

**Cause.** A forgotten key and a new key were the same state.

**Tests.** `KeyCutoffTest.paysNoRetryTwice`. `ExactlyOnceTest` and `FinalAnswersTest` had allowed a second payment after the retention, and now allow none.
