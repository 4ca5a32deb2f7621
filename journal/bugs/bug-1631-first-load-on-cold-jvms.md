# Bug 1631: the first load on cold JVMs replaces leaders

**Found by** `check history`, in one of six runs of `benchmarks/fault-latency` on a quiet machine. **Open.** 1,911 instructions from the warm-up's first seconds took over 5 s. All were saved.

It was not traced, and the release was not tried in the same way. [The runs](../early-leader-change.md#real-processes) have a smaller cold start, in which the first load cost five leader changes, and a likely cause.
