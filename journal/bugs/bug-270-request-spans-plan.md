# Bug 270: a request that spanned a recovery plan reported another payment's outcome

**Closed in 0.4.0,** which never runs beside replicas of 0.2.0, so every plan starts a term. The expected failure is gone. What an earlier plan of 0.2.0 has left behind is now [bug 1140](bug-1140-clients-mix-logs-without-terms.md), which supersedes the last paragraphs here.

**Found by** a model developer, who read the gateway for the mistake of [bug 225](bug-225-paused-writer-misses-plan.md).

**How it showed.** Four replicas were restored from backups while 30 pacs.008 requests were in progress at a gateway that was not paused. Each exceeded the balance, yet four got `ACSC`. With the fix, none did (one run each).

**Cause.** A request gets its payment's index from the writer, and then reads the outcome at that index. A plan between the two steps can give the index to another instruction.

**Fix.** A request answers 503 if the log's term has changed while it ran. That covers payments, pacs.008 files, states, receipts and statements. Replicas of 0.2.0 start no term, so their gateways must be stopped before a plan.

**Test.** `RecoveryPlanRequestTest`.

**Cost.** A request during which its gateway learns of a plan must be repeated.

**Open under replicas of 0.2.0.** Their outcome proofs name only an index, and their certificates no log ([bug 260](bug-260-outcome-of-another-log.md)). Reading the key again after the outcome proves nothing, since a holder of the discarded log can answer that read.
It would help only where no holder is reachable, for one more read in every request, and was not tried. `RecoveryPlanRequestTest.returnsNoOutcomeFromAnotherLogOfTheSameTerm` is expected to fail.
