# Bug 1140: clients mixed the two logs of a plan of 0.2.0

Fixed, except for the cases under "What remains". **Found by** a review of bugs 221, 260 and 270, which had been closed with the advice to destroy the discarded disks.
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

## A discarded record in the chain

Suppose that a plan of 0.2.0 discarded a governance record, and the resumed log then ordered a different record with the same number. A liar could give a new client or a verifier the discarded one, followed by the resumed log's later boundaries.
A vote covered the cluster, the epoch's number and the block, and a record only its own number and changes. This file first argued that no fix is possible. An independent model tester refuted that, since the argument considered only the existing signatures.

| Fix | Test in `DiscardedBoundaryTest`, which failed without it |
|---|---|
| In a cluster that was founded before version 3, a vote of version 5 signs a hash chain of all proposals up to that version, in place of the cluster id (`Epoch.getVoteContext`) | `aReceiptOfVersion5IsInvalidWithADiscardedRecord`, `aLiarCannotReplaceARecordByADiscardedOneWithTheSameNumber`, `aClientWithAJoinedChain...` |
| The first such epoch ends after 16 blocks. A liar can stop just before its boundary, and a client would otherwise verify nothing for up to a day. With that boundary, the fix of bug 1260 replaces the chain | `BlockRulesTest.theFirstEpochThatBindsRecordsEndsAfterItsFirstBlocks` |
| A chain of version 5 replaces a longer one of an earlier version, and an invalid answer makes such a client fetch boundaries | `aClientWithALongerDiscardedChain...`, without either half |

The digest covers proposals alone, and ends with the upgrade. So it does not depend on a boundary's certificate, a record's signers, a snapshot, or whether a plan has carried the record (`GovernanceRecordTest`).

**A wrong guess.** The test of a longer discarded chain first passed without the fetch, because that log was also higher, and a probe of a lagging replica fetches boundaries. With a higher resumed log the client stopped for good.

| Rejected on paper | Why |
|---|---|
| Have more than `f` replicas confirm the old boundaries | It leaves offline verifiers open, and needs that many connections at every start |
| A digest in each boundary of version 5 | It misses files of the first such epoch, and a liar with a long discarded log needs no later boundary |
| A digest of whole checkpoints | A discarded boundary without a record would then stop a replica, and a plan that carries the upgrade would change the digest |
| A digest of all records, in every cluster | Terms already tell later logs apart ([bug 1366](bug-1366-verifiers-accept-mixed-chain.md)), and the two logs of a plan could no longer verify each other's votes |

**On real processes.** A cluster of 0.2.0 discarded a record by a plan, ordered another, and was upgraded through 0.3.0 and 0.4.0. One replica missed the last upgrade, one then started with an empty disk, and a plan from backups of version 4 carried the upgrade.
Payments went on after each step, and `audit` passed. Both verifiers refused its receipts of version 5 with the discarded record, and accepted one of version 4 with it. They are `verifier/testdata/joined-chain`. No lying replica ran, so clients' recovery has only the tests above.

## What remains

**A chain that ends before version 5 can still hold the discarded record** (`aLiarCannotReplaceARecordBeforeVersion5`, expected to fail).

| Who | Until when |
|---|---|
| A client | It is misled until the cluster has version 5. From then on no current certificate verifies, and one correct replica replaces its chain. Asking `f + 1` replicas would close the time before that, and was not built |
| A verifier of a file from before version 5 | For good. A renewed receipt has a certificate of version 5 |
| A replica that fetched such a chain onto an empty disk | It verifies no vote of version 5, and must start again, with an empty disk if it has stored the chain. The tester ran this under version 5: an observer that asked the liar first exited with 1 and "observer 2001 has been revoked" |

No verifier can close the second case from the file alone. Let A and B be the two records, each with a valid boundary of epoch `e`, and let neither change a vote key. In one history the plan has discarded A, and in another B.
Both histories can order the same later instructions, and a file has only the opaque `headerDigest` of each certified block. Without the epoch's headers, which no format has, a verifier cannot tell which boundary a certificate descends from.
Where seeds or roots differ, a check could refuse some forged files, but not all.

**An independent model tester tried to refute this argument.** It showed two sentences to be false: that no later signature covers either record, and that the genuine and the forged file have equal bytes.
`Epoch.createValidatorSet` hashes the start checkpoint, with its record, into the epoch's genesis block, to which every signed block of that epoch chains. The conclusion held, on the ground of the opaque digest above.
It covers only the verifiers' row. Those of clients and replicas can be fixed, and are open.

Version 5 also binds only the sequence of proposals. A liar can still swap in a discarded boundary that leaves it unchanged, which gives clients a wrong index: [bug 1413](bug-1413-repeated-record-has-discarded-index.md).

**Cost of the digest.** In a cluster that was founded at version 1 or 2, programs of 0.4.0 verify nothing under version 5, and the upgrade causes one more reshuffle. A replica of 0.4.0 that misses the upgrade cannot follow later boundaries,
so it switches by itself only while over a third of the members keep their TLS certificates (bug 1109).

**Cost of the other fixes.** One more call for each old certificate, as in a statement of that period. A genuine receipt of 0.1.0 or 0.2.0 stays valid, but no longer proves its outcome unless its certificates are linked, whether or not there was a plan.
A member can get a new one unless the block is pruned. On a busy log of version 1 or 2, `proveOutcome` can fail. A cluster that was founded at version 3 or later pays nothing. Speed was not measured.
