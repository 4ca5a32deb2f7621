# Bug 1103: `verify --message` called a valid receipt invalid

Fixed. **Found by** an independent model tester, on real processes. The receipt was of a payment that named its currency, and that no gateway had saved.

**Cause.** The command knew gateways' records and plain transfers, but not a linked transfer with one leg. **Fix.** `SingleTransfer` parses both encodings. It has no cost.

**Test.** `DefaultCurrencyTest.verifiesTheMessageOfAPaymentThatNamesItsCurrencyWithoutAGateway`.
