# Bug 771: a pruned bundle could count as queued for ever

**Found by** an independent model tester, by reading. It was not reproduced on real processes. Fixed before any release had it.

**Cause.** A lying replica can answer a retry that still waits for credit. If its identifiers were proven to be pruned, the bundle failed without leaving the count of queued bundles.
A draft stays open while its stream has a queued bundle, so later instructions of that stream were sent only once they filled a bundle.

**Fix.** That result dequeues the bundle, like every other.

**Test.** `PendingBundleTest` failed without the fix.
