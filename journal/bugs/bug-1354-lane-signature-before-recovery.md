# Bug 1354: after a plan, a replica signs in a lane before it has recovered

Open, and not traced. **Found by** one of 13,000 seeds, on `ff0f1dfc`:

```sh
./tierlog simulate --seed 3001484 --members 4 --governance --observers --disk-loss --trace
```

**Symptom.** `RecoversBeforeSigning` fails at 217,219 ms. A plan's term has just begun, and member 3 answers round 1 of lane 0 in epoch 7, during that lane's roll call. The run ends there, so no fork was seen.

**Cause.** Unknown. The fix of [bug 1176](bug-1176-replaced-process-votes-under-plan.md) changed both the rule for named processes and this invariant, so either may be wrong.

**Test.** `CombinedFaultsTest.everyInvariantHoldsInSeed3001484` is expected to fail.
