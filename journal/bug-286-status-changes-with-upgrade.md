# Bug 286: a pacs.008 gets another answer after the upgrade (open)

**Found by** an independent model tester. Files that 0.2.0 had settled despite a wrong total, or without `SttlmInf`, got 400 from an upgraded gateway (6 of 6).
Valid transactions that 0.2.0 had rejected by mistake settled when they were sent again (4 of 4).

**Cause.** The stricter checks of the group header run before the keys are looked up. 0.2.0 recorded no rejection.

**Fix.** None tried. A file with an invalid header could be answered from its keys if all of them are known. The second case would need the mistakes of 0.2.0 to be kept for one retention.

**Test.** `IsoRetryTest.repeatsTheStatusOfWhatThePreviousVersionSettledWithAWrongSum` is an expected failure. **Cost.** None.
