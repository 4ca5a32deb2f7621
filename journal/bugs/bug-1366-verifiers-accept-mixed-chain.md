# Bug 1366: verifiers accepted a file with the boundaries of two terms' logs

Fixed for files of protocol version 5. **Found** while fixing [bug 1140](bug-1140-clients-mix-logs-without-terms.md), on real processes. A receipt of a resumed log stayed valid in both verifiers after one of its boundaries was replaced by the discarded log's.
The verifier then applied a discarded record, which could name another application for the instruction.

**Cause.** Terms tell the two logs apart, but verifiers compared them with the boundaries only if the file's certificates were of several terms.

**Fix.** If a file's last epoch has version 5, they always do. The SDK applies the same check before it builds a receipt.

**Tests.** `DiscardedBoundaryTest.aReceiptIsInvalidWithARecordThatAPlanWithATermHasDiscarded`, and the Node verifier's `term.test.ts` with the receipts that showed it.

**What remains.** A file whose boundaries end before version 5 is checked as before, also if a liar has made them end there. An SDK of an earlier release may have written such a file in good faith,
and refusing it would repeat [bug 1340](bug-1340-genuine-old-receipts-refused.md). Clients refuse such chains under every version.
