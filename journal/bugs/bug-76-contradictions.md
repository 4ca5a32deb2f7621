# Bug 76: pages contradicted each other, and two tests had become less strict

**Found by** a model review.

**Cause.** Pages were changed one at a time.

**Fix.** D2, D3, D5 to D8 and D11 changed with their bugs, and D1 with bug 18. D4, D9, D10 and D12 to D16 were wrong or incomplete sentences, now corrected.

**Test.** `SubmitFailoverTest.eachCensoringReplicaCostsANewClientOneTimeout` has the old case and bound, as an expected failure of bug 73. `DamagedDisksTest` bounds the number of spans again.

**Cost.** None.
