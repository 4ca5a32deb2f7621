# Bug 23: a message passed for that of another payment

**Found by** an independent model tester. `verify --message` accepted a file whose header named another payer or payee, and one that was not well-formed. A payee's feed
showed a settled pacs.008 for 1,000,000.00 that had moved 0.01.

**Cause.** `verify` ignored both group headers and stopped at the first match. Nothing compared a message with its transfer: encryption binds the two, but a payer can encrypt anything.

**Fix.** `verify` reads the whole file, and compares the agents and the date too. `MessageCheck` compares any attached pacs.008 with its transfer. Feeds report the result as
`message_check`, and `verify` fails if it disagrees. Only a participants file ties a BIC to an account, so `verify` takes one, and says so if it has checked only the amount.

A feed still carries the bytes of a message that disagrees. Withholding them was considered, but a plain attachment is the caller's own data, a payee needs the message to return the money, and a later change
of the participants file would hide old messages. So a program must read the new field.

The check parses what a liar wrote. Its first version repeated the group header's work for each transaction, which is quadratic; it now has a budget. Of 300,000 mutated messages in seven encodings, none made it throw.

**Tests.** `IsoMessageCheckTest`, `ReconciliationCommandsTest.verifiesAMessageOnlyIfItAgreesWithItsPayment`.

**Cost.** A feed of 20,000 minimal messages took the gateway 1.4 and 1.6 s of CPU time, instead of 0.4 to 0.6 s in three runs.
