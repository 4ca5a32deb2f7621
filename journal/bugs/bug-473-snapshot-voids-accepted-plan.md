# Bug 473: a snapshot of the given-up log voided an accepted plan

**Fixed** before any release had `--give-up-height`.

**Found by** an independent model tester, by reading.

**Cause.** Only the engine ignored the certificates that a plan gives up. During the wait of 35 s, a message from a later epoch still made the replicas fetch a snapshot, and they installed the holder's.
They were then above the plan's base, and its term never started.

**Fix.** A replica installs no snapshot whose block the plan gives up. One above `--give-up-height` still takes precedence.

**Test.** `DiscardedLogTest.anAcceptedPlanIsNotBlockedByTheLogThatItGivesUp`. Its two cases with a boundary and snapshots failed before.

**Cost.** The snapshot may be downloaded in vain. Checking it at the end also covers a download that began before the plan.

**Not solved.** A boundary that a replica fetches through the client API still takes precedence ([bug 102](bug-102-survivor-overrides-plan.md)). Ignoring it would also hide later blocks above the given height.
