# Bug 1029: a UETR that was dated ahead paid twice

Fixed. **Found by** an independent model tester, on real processes. A pacs.008 with a UUIDv7 `UETR` dated 7.5 minutes ahead settled. After the member had lost its keys, the same key paid again over JSON.

**Cause.** A gap admits a key that is dated too late for any writer to have accepted it, but messages were exempt from the date check.

**Fix.** No key is exempt. Such a transaction is rejected with `DT01`, since ISO 20022 allows only version 4 anyway.

**A bug in the fix.** It first used `FF01`, for which no rejection is recorded, because every attempt was assumed to repeat it. An independent model tester sent the same file again once its date had come, and it settled.

**Cost.** Gateways of 0.4.0 may have accepted such a key. So in a log that was founded before protocol version 5, only the prefix makes a key new after a loss, also in a gap that 0.4.0 has stored.

**Tests.** `DatedKeysApiTest.rejectsAUetrThatIsDatedAheadAlsoOnceItsDateHasCome`; `PrunedKeysTest.aDateMakesAKeyNewOnlyInALogWhoseGatewaysHaveAlwaysCheckedIt`; `KeyGapTest`, whose case for version 4 moved to version 5.
`RetentionCommandsTest`'s case for bug 750 settled a far later `UETR`. It now expects its rejection, and settles one that is four minutes ahead. The reproduction now stops at that rejection.
The tester judged that weaker, since it missed the bug in the fix. Its own script, which sends the file again once the date has come, holds.
