# A packed lab after a power cut

**Problem.** After a power cut, 100 members at 500/s [waited 23 to 26 s](packed-lab-feedback.md), and 13 to 16 s on `2df30fc`.

**Result. Nothing was kept.** A slow clock for the lab's restarted replicas (`5bf5aa79`) saved the cold leaders, and left a wait that was 0.2 to 2.7 s longer than `2df30fc`'s.
An independent model tester judged that a change of the fault test's timing, since `tierlog start` has no such clock, so it was reverted. The tables below call it *the fix*. It does confirm the cause: cold leaders are deposed by timers that start too early.

All runs had a guest with 32 vCPUs of AMD EPYC to themselves, and the continental network. *Wait* is the longest one after the last replica listens.
*Outage* runs from the restart until all instructions are saved that were due by 5 s after it. Starting to listen later cannot shorten that.

## The trace

| Seconds after the restart | Event |
|---|---|
| 5 to 7 | The median replica listens |
| 7 to 9 | The old leaders resign, or are silent. The next round's timer starts, although no validator may vote yet |
| 14 to 17 | The validators' longer timeouts for cold code end, since they count from the start. The new leaders are deposed for a late commit |
| 15 to 18 | The median replica has completed the roll call, and has executed its log again |
| Until 24 to 30 | Each engine fails three or four more rounds. Each has new candidates, and so new handshakes |

The machine has 800 core-seconds in the first 25 s. Compilers took about 230, the starts about 100, and execution 30 to 115, depending on the age of the last snapshot.

## The slow clock, reverted

A fault that restarted all members of a packed lab gave them the slow clock of `lab up`. A leader may be faulty by then, so this clock also doubles its speed after a timeout without a commit: 2 s times the replicas per core.

Ten cuts of one lab, 43 s apart, in the order with, without, without, with, and so on:

| | Without | With |
|---|---|---|
| Outage, s | 33.3, 36.2, 37.0, 38.9, 24.6 | 26.6, 21.6, 19.5, 23.6, 18.7 |
| Wait, s | 25.2, 28.0, 29.4, 51.1, 17.4 | 18.8, 13.7, 12.4, 15.9, 12.3 |
| Rounds after the first in which half of an engine sent timeout votes | 20, 19, 19, 23, 8 | None |
| Connections accepted in 25 s | 15,400 to 19,000 | 9,600 to 12,200 |
| Execution, core-seconds | 82, 109, 74, 93, 53 | 70, 30, 54, 96, 27 |

The cuts with the fix happened to have less to execute, so compare those with equal amounts: 26.6 against 37.0 s, 23.6 against 38.9 s, and 19.5 against 24.6 s. The wait of 51.1 s ran into the next cut.

The whole scenario, with a new lab for each run, in turn. Everything was saved, and only P4 was violated:

| | The fix | `2df30fc` | `d49b950c`, its parent |
|---|---|---|---|
| Outage, s | **29.8**, 21.3, 25.7 | 28.1, 24.6, 27.1 | 28.4, 31.0 |
| Wait, s | **20.2, 13.7, 17.8** | 17.5, 13.5, 15.9 | 20.3, 22.4 |
| From the restart until all listen, s | 9.9, 7.9, 8.4 | 11.2, 11.4, 11.6 | 8.3, 8.7 |
| The split's wait, s | 4.3, 4.0, 4.4 | 3.9, 3.6, 3.5 | **5.3**, 3.9 |
| CPU seconds that the host withheld | 54, 2, 17 | 7, 1, 2 | 9, 12 |

The first run shows no gain. `2df30fc` listens 1 to 3.5 s later, which is why its wait is shorter at a similar outage.

**Tests,** reverted with it. `LabCommandTest.onlyARestartOfAWholePackedLabStartsTheClocksSlowly` runs four processes with the packed option, and `StartupClockTest.eachStepTimeoutWithoutACommitDoublesTheSpeed` checks the bound. Each failed without its part of the fix. Neither covers the overload.

**Its cost.** A fault right after such a restart is noticed later. With 100 replicas on 32 cores, the clocks run at full speed after 25 s at most, and have then lost 19 s. That is calculated, not measured.
A packed lab no longer shows how replicas with ordinary timers restart on an overloaded machine. If the fault's command is killed during the restart, `lab up` must resume the clocks.

## Changes of the protocol, not kept

One cut each, in this order, in one lab. The lab's starts became faster from row to row, from 10.2 to 6.4 s, so **these rows cannot be ranked**.

| Switches | Execution, core-seconds | Outage, s |
|---|---|---|
| None | 67 | 35.0 |
| *Timer:* the first commit's time and the cold period start when the validator has recovered | 103 | 35.5 |
| Also sweeps of candidates that widen only every two timeouts | 115 | 39.5 |
| *Four:* also no epoch discovery for 25 s, and a timeout between rival claims of a view | 36 | 23.8 |
| Four, and no timeout vote before the validator has recovered | 65 | 26.7 |
| Four, and a cold period of 16 timeouts with a factor of 4 | 74 | 19.9 |
| Four, and a clock that stands until all listen | 95 | 21.0 |
| Four, and no dial or timer until the log is executed again | 40 | 18.4 |
| Four, and the default compile thresholds | 71 | 21.5 |
| Four, less inlining, and thresholds that follow the compiler's queue | 99 | 20.7 |
| Only the slow clock, without its timeout | 29 | 14.6 |

The slow clock has most of these effects with one existing mechanism. By our reading, *Timer* is also unsafe as it was built: a leader that omits a validator's nonce could keep it from recovering, and so from sending a timeout vote.
**Not tried:** deferring the timer only while the current round has no certificate, which would end that excuse.

## 28 members at 10,000/s, still open

No leader was deposed in six cuts of one lab. The waits were 4.6 and 4.9 s without a switch, 6.0 s under a profiler, and 6.5, 5.4 and 5.5 s with the timer, with the four and no early timeout vote, and with the timer and the longer cold period.
All listen 3.5 s after the restart, the first receipt comes at 6 s, and the backlog is gone at 8.4 s. Compilers took half of the replicas' CPU time. We found no wait to remove. The whole scenario, which took 7 to 13 s, was not run again.
