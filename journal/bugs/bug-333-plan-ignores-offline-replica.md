# Bugs 333 and 360: a recovery plan lost data that nobody had agreed to lose

**Fixed,** together with the remainders of bugs 102 and 136.

**Found by** an independent model tester. With three of four disks emptied and the intact replica stopped, `propose`, `sign` and `submit` succeeded with a warning, and the log restarted at index 0.
Bug 360 was a lead, confirmed by reading: a damaged replica reported only its lock, which is below its blocks if it had copied them without voting.

**Cause.** Consent was an option of each command, outside the plan, and silence needed none.

**Fix.** A plan carries a `LossConsent`: the ignored members, and the height up to which it gives up certificates. Each command must repeat it, and replicas refuse a plan that does not name every member.
A report now also has the highest certificate whose block the replica holds, and the height of its log, detached blocks included.

| How a plan names what it gives up | Verdict |
|---|---|
| Everything above its base | Tried for bug 102. It loses the blocks of a survivor that appears after the signing |
| One certificate | Rejected on paper. A liar with 180 discarded blocks reveals them one by one, and voids 180 plans |
| The members whose messages are ignored | Rejected on paper. Honest replicas pass the liar's certificate on |
| **A height** | Chosen. By default it is none. The refusal names the lowest that works, and a higher one ends a liar's game |

A lock on a given-up certificate is lowered only in a view of the new term, so a replica that restarts and forgets the plan cannot vote with it in the old one.

## Leases

**Clients.** Replicas complain about a term's first round only 35 s after accepting its plan. The first idea, that they also stop signing in the old term, was unnecessary and harmful:
whatever a running process commits is kept by its lock, and a plan that only some replicas have would halt the log.

**Replicas.** `TermLease` replaces the confirmation that only untrusted disks needed.

| Rule | Why not |
|---|---|
| Commit nothing before `q - 1` peers have confirmed the term | Every start of the cluster would be all-to-all |
| Exempt the blocks that a replica holds | A liar can make it hold the discarded ones first. The exemption is therefore a height: that of the disk at the start |
| Confirm once, at the start | A replica that is cut off, and never restarts, follows the discarded log too |
| Ask a quorum as soon as a block is missing | The first version. The last third of a starting cluster would each address all members. A committed nonce proves as much, so they wait up to a timeout for it |

**Commands.** `governance show` and `propose` have no client key. Opening proofs of freshness to anonymous callers would show them the log's size and let them cause blocks, so these count a quorum's
answers instead. Those answers had been unauthenticated, since boundaries prove themselves. The absence of a later one does not, so each now needs its member's TLS certificate.

**Tests.** `RecoveryPlanTest`, `IgnoredMemberTest`, `DiscardedLogTest` and `DiscardedConfigurationTest`.

**Cost.** A plan takes 35 s longer. A replica that is behind copies no block while it reaches no quorum, and one that a stalled log needs starts copying half a timeout later.

**Not solved.** A liar can still feed replicas a discarded boundary, or a committed block without its certified child. No plan can then be based on them until they are restored again with the liar cut off. That halts, and loses nothing.
