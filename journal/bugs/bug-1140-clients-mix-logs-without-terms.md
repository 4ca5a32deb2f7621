# Bug 1140: clients mixed the two logs of a plan of 0.2.0

Fixed, except for one case below. **Found by** a review of bugs 221, 260 and 270, which had been closed with the advice to destroy the discarded disks.
A replica that keeps those disks could give a client the discarded log's outcome for an index, even after the cluster had been upgraded.

**Cause.** Both logs have the same keys, epochs and term, and a read of an outcome accepted a certificate of any age.

| Fix | Test, which failed before |
|---|---|
| In a cluster that was founded before version 3, a certificate of term 0 is in doubt if it is older than both the upgrade to version 3 and the client's first committed nonce. Its replica must then prove its log to be a prefix of a later certificate's (`PrefixCheck`) | `TermlessPlanTest.aClientTakesNoOutcomeAndNoEntryFromTheDiscardedLog` |
| A receipt's block proof must have the log root that its instruction proof implies | `DiscardedReceiptTest.aFileWithTheOutcomeOfAnotherLogOfTheSameTermIsInvalid` |
| If the instruction's or the outcome's certificate is of term 0 and of a version before 3, the outcome's must have a log root that the instruction proof implies. Both verifiers report any other outcome as not proven, and say how to get a new receipt. They first refused the whole file: [bug 1340](bug-1340-genuine-old-receipts-refused.md). `proveOutcome` looks an older receipt up again | `TermlessPlanTest.aFileWithOnlyTheOutcomeProofOfTheDiscardedLogProvesNoOutcome`. The Node verifier's test uses two receipts of a real plan of 0.2.0 |
| Before version 3, a nonce that commits in an epoch disproves a boundary of that epoch which was known earlier | `DiscardedBoundaryTest.theResumedLogsBoundariesWinAfterAPlanWithoutTerms` |
| A chain that is joined from both logs gives way to a correct replica's once a boundary does not fit it | [Bug 1260](bug-1260-joined-chain-stops-client.md) |

The first fix assumes that the discarded log's clocks were not ahead of the later log's. Only the verifiers have been run against data of a real plan of 0.2.0: `verify` of 0.4.0 printed `settled` for a payment that lacked funds, and the first version of this fix refused that file. The command that its message names then wrote a valid receipt from that cluster, whose log had grown.

**A wrong guess.** A plan between two reads of one gateway request was listed as open. Its expected failure restored a backup without a term under version 5, which no replica does.
A gateway serves nothing before version 4, and only replicas of 0.2.0 start no term. `RecoveryPlanRequestTest.servesNoClusterInWhichAPlanMayStartNoTerm` replaces that test.
An independent model tester judged the replacement weaker, as it sent no request and did not wait. It now waits 5 s under version 2, and expects 503 for two reads and a payment.

**Not chosen.** A new field with a Merkle path to the outcome's root would serve only a cluster that still runs version 1 or 2, which must reach version 3 before it gets this release.

## What remains

Suppose that a plan of 0.2.0 discarded a governance record, and the resumed log then ordered a different record with the same number. A liar can give a new client the discarded one, followed by the resumed log's later boundaries
(`DiscardedBoundaryTest`, expected to fail). The client then has a wrong description of what those two records changed. With any other number of records, the chain cannot pass the upgrade to version 3.

This file first argued that no fix is possible. An independent model tester refuted that, since the argument considered only the existing signatures. **The case is open, and has untried fixes.**

The existing signatures do not tell the two records apart. A vote covers the cluster, the epoch's number and the block, and a record only its own number and changes. Neither covers the previous boundary or configuration.

| Check of existing data | Why it does not close the case |
|---|---|
| Follow the hash chain of blocks from one boundary to the next | It needs every block of that epoch, which may be pruned |
| Verify the next boundary's seed signature | It signs the seed, which is the same in both logs if the same leader ended the epoch |
| Prove the boundary's log root to be a prefix of the present log | It is one if the plan dropped no instruction before the record |

| Untried fix | Would cover | Would leave, or cost |
|---|---|---|
| Have more than `f` replicas confirm the old boundaries | Every client with a network | Offline verifiers. It needs that many connections at every start |
| Let a boundary or a record of a new protocol version cover a digest of the earlier boundaries, or of the configuration | Clients, and files whose chain includes that boundary. No joined chain passes it, and a liar that stops before it fails the proof of freshness | Files that end before that boundary. It changes signed bytes |

Neither has been built or run.

**Cost.** One more call for each old certificate, as in a statement of that period. A genuine receipt of 0.1.0 or 0.2.0 stays valid, but no longer proves its outcome unless its certificates are linked, whether or not there was a plan.
A member can get a new one unless the block is pruned. On a busy log of version 1 or 2, `proveOutcome` can fail. A cluster that was founded at version 3 or later pays nothing. Speed was not measured.
