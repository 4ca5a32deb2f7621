# Bug 181: `show` and `submit` refused a plan that ignored a member

**Found by** an independent model tester, on `2de0d0ab`. The fix of bug 8 had exposed it.

**How it showed.** The only copy of a block was damaged, so `recovery propose` needed `--ignore-member`. `show` and `submit` then exited with 2, because that member reported a higher certificate.

**Cause.** Only `propose` had the option.

**Fix.** All three take it. It is not stored in the plan, so a proposer cannot give up data in the name of those who check the plan.
Such a replica now keeps running through a plan, and its discarded blocks may all be detached by the damage. It therefore also checks those against the new term, and exits with 2.

**Tests.** `GovernanceCommandsTest` passes the option to both commands. `DiskLossTest.aReplicaThatRestoresItsTipStopsIfAPlanHasIgnoredIt` failed without the second part.

**Cost.** None.
