# Bug 1370: an old lab did not start once its logs were deleted

Fixed; no release has it. **Found by** a review of the fix of [bug 1351](bug-1351-old-lab-does-not-start.md), and reproduced on real processes.

**Symptom.** After each `replica.log` was deleted, `lab up` ran 30 days later under libfaketime. It failed after 102 s, with all four replicas recovering.

**Cause.** It took the log file as the sign that a replica has run before, and wrote `confirmed-date` only then.

**Fix.** It writes the file into every data directory that is not empty. It also deletes `clock-reference`, which SIGTERM [no longer does](bug-1144-wrong-time-stays.md#restarts-without-a-reboot), or a stopped lab in a virtual machine would wait after its host had slept. The same run now passes.

**Test.** `LabUpgradeTest.labUpConfirmsTheClockWithoutAReplicaLog` failed before the fix.

**Cost.** A lab takes its machine's clock unchecked.
