# Bug 1413: version 5 accepts the discarded boundary of a proposal that was submitted again

Open. **Found by** an independent model tester, on real processes. A plan of release 0.2.0 discarded a governance record, and the members submitted the same proposal again.
Under version 5, `governance submit` printed "in effect from index 2" through a liar, where the log has index 1, and the SDK wrote the discarded boundary into new receipts. A new voter and a new observer were not affected.

**Cause.** That plan started no term, and votes of version 5 sign only the earlier proposals ([bug 1140](bug-1140-clients-mix-logs-without-terms.md)). Both boundaries have the same proposal.
`BoundaryDownload` takes a shared last boundary for a shared chain, so a correct replica never corrects the client.

**Options,** considered on paper. None was built.

| Option | Why not yet |
|---|---|
| Sign whole checkpoints | It changes signed bytes, and bug 1140 rejected it: a discarded boundary without a record would stop a replica |
| Have more than `f` replicas confirm each boundary of term 0 before version 3 | It would fix clients. It needs a rule by which a chain gives way to one of equal term and length, and that many connections at a client's first start |

**Test.** `DiscardedBoundaryTest.aLiarCannotReplaceTheBoundaryOfARepeatedProposal`, expected to fail.
