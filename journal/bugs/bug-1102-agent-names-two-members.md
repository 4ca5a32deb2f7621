# Bug 1102: a pacs.008 whose agent named two members settled in another currency

Fixed. **Found by** an independent model tester, on real processes. A dollar payment had one member's `BICFI` beside another's `MmbId`, which the participants file listed only for euros. It settled, and the feed said `agrees`.

**Cause.** Names were looked up only among the accounts of the transaction's currency. **Fix.** A name denotes one member in the whole file, which is now also checked between any two further currencies.

**Cost.** A participants file that gives one name to two members is refused. **Test.** `IsoCurrencyTest`.
