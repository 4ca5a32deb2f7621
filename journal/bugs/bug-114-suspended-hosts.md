# Bug 114: the log waited five minutes after its hosts were suspended

**The hidden pause is open.** Release 0.4.0 called it a limit, and replaced both expected failures by `LogTimeTest.afterAHiddenPauseNothingIsBackdatedAndMoreThanFRestartsResumeTheLog`.
That of three minutes is restored. The argument below shows only that no timestamp is right, and not that ordering must stop: [undated blocks](#undated-blocks) keep it going, at the price of the outcomes.

**Found by** an independent model tester. Three of four hosts were suspended for 130 s. The log resumed after 300 s, against 1 s before the fix of bug 6.

**Cause.** `CLOCK_MONOTONIC` stops during a suspend, so the correct wall clock seemed to have stepped.

**Fix.** Steps are measured against `CLOCK_BOOTTIME`.

**Test.** `MonotonicClockTest` failed before the fix.

**Cost.** None.

## A pause that the kernel does not count (open)

In run A, hypervisors pause all but `f` hosts for a time `d`, and a time server then corrects their wall clocks. In run B nothing pauses, the time server is wrong by `d`, and those `f` members lie.
The other replicas have the same disks, clock readings and messages in both. A block must be within two minutes of the true time: a later one is [bug 6](bug-06-clock-step.md), and an earlier one is [bug 7](bug-07-backdated-blocks.md).

**Above four minutes no timestamp is right in both runs,** so no fix is possible. A wait of any length only bets that run B would have been corrected by then.
The log waits for `d`, five minutes at least, or until more than `f` operators [state the time](bug-1144-wrong-time-stays.md#restarts-without-a-reboot) or reboot. `LogTimeTest.theLogResumesAtOnceAfterAPauseOfAnHour` is run A, and is expected to fail.
Run B is the 60-minute case of `.aBriefStepOfAllClocksDoesNotMoveTheLogsTime`.

**From two to four minutes** the midpoint is right in both. A model developer tried that in the simulator: a replica whose clock has stepped proposes the midpoint, and votes for timestamps within two minutes of both times.

| Step of all four clocks | Saved within 5 s | Error of the log's time, in either run |
|---|---|---|
| 130 s | Yes | 65 s |
| 180 s | Yes | 90 s |
| 230 s | Yes | 115 s |
| 250 s | No | None |

The other cases of `LogTimeTest` still passed. It was not kept: a wrong step that now moves nothing would expire transfers up to two minutes early, for good, to save one wait of five minutes.
So the three-minute case, `.theLogResumesAtOnceAfterHypervisorsHavePausedAllHosts`, stays an expected failure by choice.

| Another witness, rejected by reasoning | Why it does not tell the runs apart |
|---|---|
| The guest's hardware clock | Time daemons copy the wall clock to it, and a virtual one follows a host that may use the same time server |
| Clients' clocks | They may use the same time server |

## Undated blocks

A model developer built the ordering half in the simulator, in the commit "Try undated blocks during an unconfirmed clock step", and reverted it. A replica with an unconfirmed step proposes and votes for blocks that repeat the certified timestamp.
Four replicas ran for 120 s, with a bundle about every 100 ms, on one seed:

| Steps of the four clocks, in minutes | Execution | First save | Last save |
|---|---|---|---|
| 3, 3, 3, 3 | At once | 0.9 s | At the end |
| 60, 60, 60, 60 | At once | 0.9 s | At the end |
| 60, 30, 10, 0 | At once | 0.9 s | At the end |
| 60, 60, 0, 0 | At once | 0.9 s | At the end |
| 60, 60, 60, 60 | Stopped, as if it waited for a dated block | 0.9 s | 15.1 s |

So ordering needs no time, even after unequal pauses. Execution does:

- **Executing at once is bug 7.** The log's time stood still, so in run A each block was backdated by the pause and more. Refusing the transfers whose expiry is in doubt would protect only those. Statements would still date a payment before it was made, and a jar reads the time for any purpose, such as the end of a business day.
- **Executing later is right in both runs, but gained 15 s of a wait of 300 s or more.** The log orders nothing once execution is 64 blocks behind. Without that bound it would save payments for as long as the pause, with no outcome for any. It also needs a flag in the checkpoint, and every reader of a block's time would have to look up a later block.

Neither was kept. What no fix can cover is thus exactly this: after a hidden pause of over four minutes of all but `f` hosts, no outcome that depends on the time, and no date of a payment, is right in both runs until a clock returns or operators confirm.
Saving without outcomes is possible, and so is the midpoint below four minutes. Both stay unbuilt by choice.
