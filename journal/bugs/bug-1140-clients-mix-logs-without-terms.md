# Bug 1140: clients mixed the two logs of a plan of 0.2.0

Fixed for the SDK's reads, and open for the cases below. **Found by** a review of bugs 221, 260 and 270, which had been closed with the advice to destroy the discarded disks.
A replica that keeps those disks could give a client the discarded log's outcome for an index, even after the cluster had been upgraded.

**Cause.** Both logs have the same keys, epochs and term, and a read of an outcome accepted a certificate of any age.

| Fix | Test |
|---|---|
| In a cluster that was founded before version 3, a certificate of term 0 is in doubt if it is older than both the upgrade to version 3 and the client's first committed nonce. Its replica must then prove its log to be a prefix of a later certificate's (`PrefixCheck`) | `TermlessPlanTest.aClientTakesNoOutcomeAndNoEntryFromTheDiscardedLog`, which failed before |
| A receipt's block proof must have the log root that its instruction proof implies | `DiscardedReceiptTest.aFileWithTheOutcomeOfAnotherLogOfTheSameTermIsInvalid`, restored from an earlier expected failure |
| Before version 3, a nonce that commits in an epoch disproves a boundary of that epoch which was known earlier | `DiscardedBoundaryTest.theResumedLogsBoundariesWinAfterAPlanWithoutTerms`, restored with that nonce. Without it the resumed replicas look like ones that lag |

None of this has run against real disks of 0.2.0. The first fix assumes that the discarded log's clocks were not ahead of the later log's.

| What remains | Why |
|---|---|
| A file with its own block proof, and only the outcome proof of the other log, verifies (`TermlessPlanTest`, expected to fail). The Node verifier reads no block proof, so it also accepts the cruder mix | A released receipt has no link between those certificates. A new field would not help, since a forger would omit it, and refusing files without it would refuse the outcomes of released receipts |
| A plan without a term that falls between two reads of one request (`RecoveryPlanRequestTest`, expected to fail) | Only replicas of 0.2.0 carry one out. No fix was tried |
| A liar can give a new client a chain with one discarded boundary and all later resumed ones | Boundaries are not linked either. Found by reading; no fix was tried |

**Cost.** One more call for each old certificate, as in a statement of that period. A cluster that was founded at version 3 or later pays nothing. Not measured.
