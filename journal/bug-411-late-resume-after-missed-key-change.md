# Bug 411: a late resume when the quorum needs a replica that missed its key change (open)

**Found by** `tierlog simulate --seed 600356 --members 5 --governance`, one of 800 runs with four or five members. Instructions were saved 13.0 s after the healing, where that network's bound is 10 s. Nothing was lost.

**Cause.** Partly traced. Two records changed member 3 during power cuts, and member 0 then stayed down. Member 3 was two epochs behind, and its requests had no answer for 6 s after the second
boundary, probably until it had fetched the record with its own certificate. It still had to catch up and recover after that. No learner was involved.

**Fix.** None tried.

**Test.** `GovernanceSimulationTest.aQuorumResumesInTimeAfterAKeyChangeWasMissedDuringPowerCuts` runs that seed and is expected to fail.
