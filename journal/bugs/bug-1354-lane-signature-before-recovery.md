# Bug 1354: after a plan, a replica signed in a lane before it had recovered

**Found by** one of 13,000 seeds, on `ff0f1dfc`:

```sh
./tierlog simulate --seed 3001484 --members 4 --governance --observers --disk-loss --trace
```

**Symptom.** `RecoversBeforeSigning` failed. Member 3, whose disk was lost, answered round 1 of lane 0 in epoch 7 although its nonce had not committed there. No fork was seen.

**Cause.** The plan's block was an ordinary boundary, so epoch 7 began in the old term. An intact site then returned, the log went on without a new term, and member 3 recovered in tier 2 by its nonce.
Its lane had inherited the plan's assumption. Tier 2 limits that to views of the plan's term, but a lane never follows a plan, so it signed in the old term with no lock.
Had that epoch run before the loss, this could have contradicted the lost disk's votes, and helped to fork the lane, though not the log.

**Wrong guess.** The fix of [bug 1176](bug-1176-replaced-process-votes-under-plan.md) was suspected, since it had changed both the rule and the invariant. No boundary of this run names a process, and the invariant was right.

**Fix.** A lane inherits the assumption only in an epoch of the plan's term, or of a later one. Otherwise it starts stale, and recovers as any emptied replica's lane does. This applies under every protocol version.

**Test.** `CombinedFaultsTest.everyInvariantHoldsInSeed3001484` failed before. It was not shown on real processes.

**Cost.** In that case the lane waits for its nonce, or for the rule for [a lost quorum](../../docs/reference/recovery.md#lanes). Not measured.
