# Bug 411: a late resume when the quorum needs a replica that missed its key change (open)

**Found by** `tierlog simulate --seed 600356 --members 5 --governance`, one of 800 runs with four or five members. Instructions were saved 13.0 s after the healing, where that network's bound is 10 s. Nothing was lost.

**Cause.** Traced on the build that found it, whose base timeout on that network is 1.5 s. Member 0 stayed down, so the quorum needed member 3, which was two epochs behind.

| Seconds after the healing | What happened |
|---|---|
| 0.2 | A boundary replaces member 3's certificate, so its peers refuse it |
| 6.4 | It fetches that boundary. It checks for a stall only every two timeouts, and had committed one block just after a check |
| 8.9 | It has replayed two epochs, recovered, and votes |
| 10.9 | The lane replaces its dead first leader, whose grace period that replay had restarted |
| 13.0 | New instructions are saved |

**State.** The [view timer](view-timer.md) shortens the fourth row. The wait of up to four timeouts for the boundary remains, and checking more often would save at most two.
Until member 3 has caught up, two of five replicas have failed, which is more than the bound covers.

**Test.** `GovernanceSimulationTest.aQuorumResumesInTimeAfterAKeyChangeWasMissedDuringPowerCuts` runs that seed. It passes only because the seed no longer produces this order of events.
So do seeds 600,000 to 600,599 with five members.
