# Bugs 411 and 624: a late resume when the quorum needs a replica that missed its key change

**Found by** `tierlog simulate --seed 600356 --members 5 --governance`, one of 800 runs with four or five members. Instructions were saved 13.0 s after the healing, where that network's bound is 10 s. Nothing was lost.

**Cause.** Traced on the build that found it, whose base timeout on that network is 1.5 s. Member 0 stayed down, so the quorum needed member 3, which was two epochs behind.

| Seconds after the healing | What happened |
|---|---|
| 0.2 | A boundary replaces member 3's certificate, so its peers refuse it |
| 6.4 | It fetches that boundary. It checks for a stall only every two timeouts, and had committed one block just after a check |
| 8.9 | It has replayed two epochs, recovered, and votes |
| 10.9 | The lane replaces its dead first leader, whose grace period that replay had restarted |
| 13.0 | New instructions are saved |

**Fix.** The [view timer](../view-timer.md) shortens the fourth row. `DiscoveryTimer`, which the server and the simulator share, now checks four times in a timeout, so the wait in the
second row is at most 2.25 timeouts instead of 4. A tester had reported that wait again as bug 624.

Asking sooner was rejected on paper. A view change can stall the log for over one timeout, and every replica would then open three TLS connections just when it needs its CPU.

**Test.** `GovernanceSimulationTest.aRefusedReplicaFetchesBoundariesTwoTimeoutsAfterItsLastCommit` checks the timer for every phase of the last commit. The original seed still runs, but no
longer produces this order of events. A bare quorum with a replica that missed its key change resumes in 2.9 to 3.9 s in twelve seeds.
