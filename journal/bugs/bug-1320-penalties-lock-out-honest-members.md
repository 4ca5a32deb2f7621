# Bug 1320: execution penalties locked out honest members

Fixed; never released. An independent model tester found it in the [fix of bug 1046](bug-1046-cheap-instructions-stall-execution.md).

**Cause.** A member that had delayed execution by two budgets was refused for five times that delay, even with the thread idle. The bundles that queued up during a penalty or an outage earned the next penalty.

**Fix.** The penalty is deleted. So is the 1 ms that was assumed for each instruction of a quiet member, which held cheap bursts. Only measured times of unexecuted instructions hold a member.

One run each, on a busy machine. The figures before the fix are the tester's.

| Script | Before | After |
|---|---|---|
| `one_burst_locks_member_out.py`: 3,000 instructions of 1 ms | Receipts took up to 25 s | Up to 7.8 s, and 0.5 s once the others' receipts were prompt again |
| `outage_starts_endless_penalties.py`: 70/s of 6 ms, and an outage of 6 s | Receipts took 11 s, rising to 75 s | At most 0.2 s in the last 10 s |
| `costly_instructions_stall_execution.py`: another member's median and longest outcome | 3.6 s and 5.4 s | 2.7 s and 9.2 s |

Second runs gave up to 4.7 s, 0.2 s, and 2.2 s with 5.5 s. With 8 members the last row was 4.6 s and 7.9 s, against 1.0 s and 4.2 s before the fix.

**Tests.** `memberDoesNotWaitOnceItsCostlyRunIsExecuted` and `burstOfAMemberWithoutRecentTimesIsTakenWhole` in `ExecutionBudgetTest` failed before. They replace the test that pinned the penalty.

**Cost.** Nothing limits how often a member sends an unforeseen costly burst; that is open in bug 1046.

**Remaining wait.** A member whose times of the last seconds predict a full budget is held while those instructions are still being ordered, even if they prove cheap and the thread is idle.
Counting only ordered instructions would end that, but would admit a flood's whole queue at once; judged on paper.
