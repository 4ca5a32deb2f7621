# Bug 243: the search for old blocks to execute was quadratic in the spans

**Found by** a model developer, from the code.

**How it showed.** `HistoryExecutor.selectSpan` runs on the execution thread whenever that is idle. On an in-memory store that lacked no outcome, one search took 35 ms
with 256 spans and 366 ms with 1,024, which is longer than a block interval. It was not run on real replicas, which need a snapshot for each span.

**Cause.** It made several queries of the store for each span, and each query visits every span.

**Fix.** It lists the missing outcomes once, and skips each completed span whose leaves have none. The searches then took 0.7 and 1.1 ms.
Each figure is the best of eight calls in one run, on a busy machine. Spans that lack outcomes, and cannot be executed, cost as much as before.

**Test.** `HistoryExecutorTest.queriesOfAnIdleSearchDoNotGrowWithTheSpanCount`.

**Cost.** One map entry for each span.
