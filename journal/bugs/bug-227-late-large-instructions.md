# Bug 227: large instructions are late after a fault (closed)

**How it ended.** Credits replaced `DeliveryRate`, which was the traced cause. On `eebce0fb`, seeds 410001, 410116 and 424500 take 3.2, 1.4 and 5.0 s, against a limit of 10 s.
Since any change alters those runs, we also ran the first 250 seeds from 410001 that have large instructions, with `--governance`. All pass, and the slowest takes 73% of its bound.
Of the first 100, the slowest takes 60%, against 93% on `c4c81574`; p90 is nearly unchanged, at 33 against 35%. On `f2bd8e0b`, with chunks but without credits, seed 410001 took 14.7 s.
The overlap of clients' resends was not examined again. The rest of this note predates that.

**Found by** the simulator, on commit `d1f28cfc`. Seeds 410001 and 410116 with `--governance`, and 424500, saved new instructions after 15.0, 10.4 and 10.4 s, against a limit of 10 s.
All have one lane, round trips of 320 ms, and a backlog of 9 MB for each client. They were traced on `399b601d`, where they still fail.

| Seed | Where the time went | With the rate forced to at least 2.5 MB/s from the healing on |
|---|---|---|
| 410116 | The lane's rate had fallen from 5 to 0.3 MB/s, and took until the end to reach 2.4 | 6.6 s |
| 410001 | The same, down to 0.4 MB/s. Two epochs also began with a dead first leader, for 3 s each | 8.8 s |
| 424500 | An epoch's end discarded 4 MB, and tier 2's next first leader was dead: 4.6 s passed before the backlog was ordered. Two entry replicas sent overlapping bundles | 10.4 s |

**Cause** of the first two. No link was congested. `DeliveryRate` took each block that ordered nothing of a busy lane for a capacity of zero. It did the same with
a view's first small batches. Each fault or epoch change thus cut the window, and the smaller window lowered the next samples.

**Fix.** Neither kind of sample lowers the rate. Of 30 new seeds with such a backlog and `--governance`, the slowest took 45% of its bound instead of 57%, and p90 fell from 45 to 27%.

**Open.** Seed 410001 still takes 10.04 s. Both first leaders of its epoch are dead and refuse no connection, which costs over 2 s. The lane then batches 55 MB while 36 MB are saved,
probably because the clients' resends overlap. Seed 424500 passes only because its run differs.

**Tests.** `DeliveryRateTest`. `SimulateCommandTest.largeInstructionsAreSavedInTimeAfterAFault` is the expected failure. A change of the protocol can make its seed pass without a fix.

**Cost.** None showed with 14 members, in six seeds of nine faults.

**Not kept.** Inheriting the target delay across epochs, and ignoring late first batches too, each changed the mean by 1.5% of the bound at most.

**Under protocol version 4,** seed 410001 passes, although nothing was fixed: the version is part of the genesis, whose hash selects the leaders.
Seeds 410001 to 413000 with `--governance` gave no other late run; the slowest took 9.4 s. The bug stays open, without a failing seed.
