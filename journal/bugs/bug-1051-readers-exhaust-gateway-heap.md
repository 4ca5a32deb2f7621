# Bug 1051: readers ended a gateway with `OutOfMemoryError`

Fixed. **Found by** an independent model tester, on real processes. About 160 feed pages that nobody read, or 2,500 concurrent receipts of a 1 MB payment, exhausted the heap.

**Cause.** Feed pages, statements and lists of keys released their share of a limit before they were sent, and receipts had no limit.

**Fix.** Those operations pass their answer to a sink while they hold their share. Receipts have a limit of their own, since charging them to the requests' 64 MiB would let a reader use up what payments need.
Over gRPC, the encoded answer of a unary call then counts toward the connections' buffers.

**Cost.** A caller that does not read holds a feed's or a statement's slot for up to 120 s. A receipt is charged after its look-up, so up to 128 more can be in memory for a moment.

**Test.** `LargestRequestTest.refusesMoreLargeReceiptsThanItsLimitAndGoesOnPaying`. Unread pages have no test in the suite, because loopback's buffers absorb them.
