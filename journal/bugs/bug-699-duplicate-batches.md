# Bug 699: more batches arrived twice during a catch-up

**Found by** `CatchUpLoadTest.pullsFewBatchesTwice`, in which five slow replicas of 28 pause for 5 s. Duplicates must stay below 5%, and were 5.22%. **Fixed.**

**Wrong guess.** `791a2c4d` was suspected, because the test passed before it. It only moved a thin margin.

**Cause.** After one silent peer, a replica gives the peers of its region a third of the request timeout, 100 ms, to begin an answer. That rule is for fetches that a block
waits for. A slow replica that replays four lanes needs longer than that to read its own input. It took correct peers for silent, which renewed the rule,
and then received up to three answers for the same range.

**Fix.** A replica that is catching up allows the whole timeout. That alone gave 3.57%, and with the longer repair delay of [bug 530](bug-530-overload-margins.md) 2.98%.

**What remains.** The same scenario with seed 2, which no test runs, has 6.85% after the fix. In the first seconds after the pause, the replica's input queue is longer than even the whole
timeout, and pushes from before the pause race the first answer. Waiting for as long as pushes arrive would let a lying relay parent hold a replica back by trickling, so that was not built.

**Tests.** That one, and `FetcherTest.aReplayAwaitsEachPeerForAWholeTimeout`.
