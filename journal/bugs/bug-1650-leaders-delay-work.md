# Bug 1650: leaders that delay work can exceed P4's 5 s

Open, also in 0.5.0. **Found by** the liar `delay_work`, which keeps its heartbeats on time and raises the delay of bundles and statuses until it is deposed.

**Symptom.** In the load simulator, a third of such liars with every leader cost a worst second of 4.4 s at 28 members on quiet hosts. At 14 members on busy hosts, one seed reached 7.3 s. Every instruction is saved.

```sh
./tierlog simulate load --members 28 --committees 4 --load-mb-s 4 --duration-s 8 --recovery-s 3 --fault delay_work:even
```

**Cause.** Not traced. The limits of hedging, inclusion and ordering apply one after another, so their slack probably adds up, and a successor may be a liar too.

**Fix.** None yet. One deadline for each tier, on the oldest work that a validator holds, is the planned remedy. `LoadSimulationTest.leadersThatDelayWorkCostAtMostThreeSeconds` is expected to fail until then.
