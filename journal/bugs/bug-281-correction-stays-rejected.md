# Bug 281: a correction of the payee stayed rejected

**Found by** an independent model tester, in 4 of 4 runs. The header's `InstdAgt` was not listed. The correction added an `InstdAgt` to the transaction, equal to its `CdtrAgt`, and got the earlier `RC01`.

**Cause.** Since bug 126 a rejection's id ignores the header, and fell back from the absent `InstdAgt` to `CdtrAgt`. Both versions had one id.

**Fix.** The id also covers whether the transaction has its own `InstgAgt` and `InstdAgt`.

**Test.** `IsoRetryTest.settlesACorrectionThatOverridesTheAgentOfTheHeader`. **Cost.** None: no release has stored these ids.
