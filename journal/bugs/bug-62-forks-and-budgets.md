# Bug 62: forks that name nobody, and budgets against a coalition

**Found by** the project's own journal. Each part below has its own expected failure.

## A fork names no culprit

**Cause.** Only two certificates of one rank show that their common signers lied. `EvidenceFinder` took the newest certificate of each branch, even if it knew such a pair.

**Fix, in part.** It prefers such a pair. Of 96 simulated forks, 12 named nobody before and 6 after. `EvidenceFinderTest` fails without the fix. No format changes.

**Why the rest stays.** A corrupted committee can certify one branch in one view and the other in a later view, and show nothing else. A correct member may have signed both, if the
later view's certificate started from the other branch. The certificates are the same whether it did or lied, so naming it could accuse a correct member. The lane is suspended either way.
`LiarSimulationTest.everyForkNamesItsDoubleSigners` is expected to fail.

## A coalition multiplies one peer's share

A thread serves the peer that has used the least, so 99 flooding peers leave another one a hundredth of it. We tried a higher weight for leaders and suppliers, in a model that runs
the real `CpuBudget` in virtual time. The correct peer needs 0.05 cores, and gets:

| Weight of a role | With a role | Without one, if 4 liars have one | If 11 have |
|---|---|---|---|
| 1 | 0.010 | 0.010 | 0.010 |
| 4 | 0.028 to 0.037 | 0.009 | 0.008 |
| 25 | 0.050 | 0.005 | 0.003 |
| 99 | 0.050 | 0.003 | 0.001 |

Liars get roles too, and then take the share of the correct peers that must replace them, so the weights were not adopted. Until a peer misbehaves provably, nothing tells 99 liars from 99 busy members.
The same holds for each member's limit on small bundles. `CpuBudgetTest.aLeaderIsServedBesideACoalitionOfFloodingPeers` is expected to fail.

## Deferred work is not charged

A peer is charged for the delivery of its message, and nobody for the poll that validates a block or verifies a certificate.
`DeferredWorkTest` shows that, and is expected to fail. No fix was built; two were rejected by reasoning:

| Option | Why not |
|---|---|
| Verify each certificate on delivery | Most are never used. Twelve lanes of 20 batches a second would cost each replica a third of a core |
| Charge a poll to the senders before it | A poll also commits blocks and runs timers. The only supplier of a replica that catches up would pay for all of that, and be throttled |

Other limits apply to that work. A source of an invalid certificate is ignored from then on, and `ReadQueue` charges each peer's reads of history in bytes.
