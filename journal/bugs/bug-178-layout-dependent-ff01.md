# Bug 178: an indented transaction got FF01, and then settled

**Found by** an independent model tester, who attacked the fix of bug 172.

**Cause.** That fix gave `FF01` for the size of a transaction's copy, which includes the layout of its supplementary data.

**Fix.** The whole request gets 400, as for every other limit, and nothing is submitted.

**Test.** `IsoRetryTest.refusesAFileWhoseTransactionGrowsTooLargeWithItsEscapes`. **Cost.** A transaction that grows beyond 768 KiB in UTF-8 stops its whole file.
