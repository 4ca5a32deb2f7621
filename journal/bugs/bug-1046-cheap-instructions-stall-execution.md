# Bug 1046: one member's rejected instructions stall everybody's execution

Open. An independent model tester found it. One member sent 300,000 voids a second of a reservation with 64 legs to which it was no party. Another member waited 15 to 24 s at the median for outcomes, and up to 14 s for receipts.

**Cause.** Lanes charge a member for bytes and bundles, and nothing charges execution. That void has 18 bytes, decodes all legs before it is rejected, and can be repeated for ever. A malformed instruction,
which throws an exception, and a jar's own instructions can do the same.

No fix has been tried. The tester proposes to throttle members by their measured execution time while execution lags. Cheaper rejections in the ledger alone would not cover jars.

`RejectionCostTest`, marked as expected to fail, shows the uneven cost and not the stall: in one run, 2,000 such voids allocated 37 MB, and 2,000 of an unknown reservation 2.7 MB. A fix by throttling needs another test.
