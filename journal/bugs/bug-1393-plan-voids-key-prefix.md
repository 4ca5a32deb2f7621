# Bug 1393: after a plan, the repeated requests under a dropped key prefix got 410

Fixed. **Found by** an independent model tester. A gateway with lost keys announced a prefix, and paid under it. A plan dropped the prefix's record and the payment. The repeated request got 410 for good.

**Cause.** A truncated table kept only the prefixes whose records the plan had kept.

**Fix.** `KeyGap` keeps a dropped prefix with an index below which no record has it. Nobody knew the prefix before its record was ordered, so that holds for all that the plan has kept.
The prefix makes a key new only while every skipped record is below that index. The index is at most the end of what was restored, since a second plan that keeps as much leaves the table in use.
The writer announces a new prefix as before, because a successor may lack the dropped one.

A truncated table now also counts a skipped range as kept if it ends below the plan's index. Otherwise a gateway that started a period after the plan skipped the same records again, with a later bound.

**Not chosen.** Ordering the old prefix again. A gateway without a gap may have paid under it in the resumed log. The new record would then tell a successor that skips this payment that the key is new, and it would pay twice.

**Tests.** `PrunedKeysTest.aKeyUnderAPrefixThatAPlanHasDroppedIsPaidOnce` failed before the fix. `aDroppedPrefixDoesNotHoldForSkippedRecordsOfTheResumedLog` guards against the second payment.

**Cost.** A gap's encoding has one more list if it has such a prefix. The key still gets 410 if no table or checkpoint from before the plan is left, if the gateway skips a record of the resumed log,
or if the gap is that of a lost block, for which nothing is taken from the earlier table.
