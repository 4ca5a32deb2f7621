# Bug 699: more batches arrive twice during a catch-up

**Found by** `CatchUpLoadTest.pullsFewBatchesTwice`. **Open, and not traced.**

Five slow replicas of 28 pause for 5 s. Duplicates must stay below 5%, and are 5.22% on `ee75413c`. The test passed on `49995d4f`.
The likeliest cause between them is `791a2c4d`, which opens a new leader's windows at once. That change stays, because the faults
on [120 machines](../many-machines.md) cost much less with it. The test passes again, with its limit unchanged,
since the fixes of [bug 800](bug-800-collapse-at-1000-members.md) changed the timing of probes and reminders. That is no explanation.
