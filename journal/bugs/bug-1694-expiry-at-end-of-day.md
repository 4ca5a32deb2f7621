# Bug 1694: an `XpryDtTm` of 24:00:00 was rejected

Fixed. **Found by** an independent model tester, on real processes. The schema allows that time, and `RjctTm` accepted it, but `XpryDtTm` got `FF01`. It is now the next day's start. **Test.** `IsoVersionTest`.
