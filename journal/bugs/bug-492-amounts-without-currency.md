# Bug 492: amounts were shown without their currency

**Fixed** before any release had currencies. Tests: `SettlementDayTest` and `MessagesTest.aBalanceHasItsCurrencyAndItsReservedPart`.

**Found by** an independent model tester. On a ledger in euros, 5,000 yen looked like 5,000 euro cents in a CSV statement and in a gateway's balance.
The balance also included reserved money, with no sign that it could not be spent.

**Fix.** The CSV ends in the columns `leg` and `currency`, and a balance has `currency` and `reserved`. They appear only once governance has given the ledger
settings, since a program that reads a fixed number of columns would otherwise fail on an upgrade that gives it nothing.
