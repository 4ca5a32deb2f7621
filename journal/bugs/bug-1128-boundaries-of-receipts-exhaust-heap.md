# Bug 1128: unread receipts with a long epoch chain exhausted a gateway's heap

Fixed. **Found by** an independent model tester, on real processes. One caller requested a small payment's receipt thousands of times and read no answer. The gateway ended with `OutOfMemoryError`.

**Cause.** The quota of bug 1051 counted only the instruction, but a receipt also holds every epoch boundary.

**Fix.** Boundaries count too, also in a proof of rows, which had the same mistake. Feed pages hold them as well, but only eight are in progress.

**Cost.** Each such request encodes the boundaries once more, which was not measured.

**Test.** `ReadQuotaTest.countsTheBoundariesOfAReceipt`. The proof of rows has none.
