# Bug 160: a resumed lane can repeat a view (open)

**Found by** `simulate --seed 200146 --disk-loss`, as the only safety violation of 4,900 seeds on `2136ec43` (1,200 with `--disk-loss`, 1,200 with `--governance`). Member 0 voted in view (2, 1) of its lane, lost its disk with two others of that committee, and later voted in view (1, 0). Two other seeds, both with liars, resumed late and were not traced: 210639 with `--governance` (7.2 s) and 220035 (6.3 s).

**Cause.** By the trace, the lane [resumed without a proof](../docs/recovery.md#lanes), from members of which none knew of round 2. That can fork the lane, which tier 2 contains; no entry of the log differed up to that point. It was not shown on real processes, or searched for on 0.2.0.

**Fix.** None attempted yet.

**Test.** `SimulateCommandTest.aResumedLaneRepeatsNoView` is an expected failure. A change of the protocol moves the seed, which is no fix.

**Cost.** None.
