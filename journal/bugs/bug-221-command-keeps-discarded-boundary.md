# Bug 221: a command kept a discarded log's configuration

**Closed in 0.4.0,** which never runs beside replicas of 0.2.0, so every plan starts a term. The expected failure is gone. What an earlier plan of 0.2.0 has left behind is now [bug 1140](bug-1140-clients-mix-logs-without-terms.md), which supersedes the last paragraphs here.

**Found by** an independent model tester. While a replica ran on a discarded log with a key rotation, 1 of 10 `status` commands printed `NO QUORUM`, though the log committed.

**Cause.** `EpochChain` only grew, and replicas were asked only for later boundaries. A client thus kept those of the first member that it asked, and could even append the resumed log's to them.

**Fix.** A client's chain holds one log, and is replaced by a verified chain of a later term. `BoundaryDownload` starts at the last known boundary, and searches for the last shared one if the replica lacks it.
A certificate of a later term starts a download too, so running clients and gateways follow. A replica's own chain still only grows.

| The same mistake elsewhere | Fix |
|---|---|
| The holders of a discarded log can be more than `f`, so `f + 1` answers need not show the plan | Commands ask until a quorum has answered, or all were asked |
| `governance submit` called a discarded record "in effect" | It waits for a quorum's answers |
| A proposal that was drafted on a discarded configuration could be applied to another one with that number, which its signers had not seen | `governance submit` compares the file's records with the log's |
| Cached certificates and the ranking of replicas were keyed by an epoch's number | They compare its boundary |
| A replica that looks for a plan (bug 212) kept the boundaries of the first of three peers | It uses a client's chain |

**Tests.** `DiscardedBoundaryTest`, `DiscardedConfigurationTest` and `DiscardedCertificateTest.aPlansBoundaryReplacesADiscardedOne`.

**Cost.** `status`, `governance`, `recovery` and `audit` ask twice as many members, with one more call each. `governance submit` needs to reach a quorum.
A running client now accepts a later term from the keys of any earlier epoch, as replicas and new clients did already, so [a quorum of stolen, retired vote keys](../unavoidable-limits-of-trust.md#a-quorum-of-stolen-vote-keys) deceives it too.
A plan of release 0.2.0 has no term, so of its two logs the one with more epochs wins.

**Open after a plan of 0.2.0, and no fix is possible.** The resumed log has a prefix of the discarded log's boundaries, under the same keys and in the same term. Its replicas therefore present the same boundaries as ones that lag,
and a client that dropped a boundary for them would accept revoked keys again. `DiscardedBoundaryTest.theResumedLogsBoundariesWinAfterAPlanWithoutTerms` is expected to fail.
