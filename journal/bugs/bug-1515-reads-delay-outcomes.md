# Bug 1515: balance reads delayed a bank's payments

**Found by** an independent model tester.

**Symptom.** With 1,500 balance reads a second, the p99 of 200 payments/s that wait for their outcomes rose from 0.7 s to 13.8 s.

**Cause.** Reads and outcomes queued for the same 128 calls to the replica. A balance holds its call for about 150 ms, until the replica has executed the latest block, so about 850 a second get through.

**Fix.** Outcomes of submissions pass the waiting reads, and have 48 further calls. `ReadLimiterTest` covers it. In one run of the same load, on four busy cores, the payments' p99 was 0.6 to 0.9 s in the windows after the cold start,
while the reads queued for up to 25 s.

**Left.** The ceiling of balance reads is unchanged, and was about 700/s in that run. Each read asks for the client's newest floor, and so always waits. Asking for the floor of its own request, after one shared wait for execution, should lift it.
A look-up by key still queues with the reads.
