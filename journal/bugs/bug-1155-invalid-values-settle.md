# Bug 1155: a pacs.008 with values that its schema forbids settled

Fixed, except for identifiers. **Found by** a review of the journal. The payee got a message that its own validator refuses, with `message_check` `agrees`.

**Cause.** The schema is generated from Prowide's model, which has no lengths, patterns or upper bounds.

**Fix.** `ValueLimits` has them by element name, and `Pacs008Schema` has the four upper bounds. They were taken from a public copy of ISO's schema. A transaction that settled earlier is still looked up, and keeps its status.

**A regression,** found by an independent model tester. Such a retry got `RJCT` under a header with other names of its agents, because a rejected transaction had no accounts to compare. It now has them
(`IsoRetryTest.repeatsTheStatusOfAValueThatIsNowInvalidUnderAnotherNameOfItsPayee`).

**What remains.** `MsgId`, `InstrId`, `EndToEndId`, `TxId` and `UETR` are exempt on purpose. A UUID has one character too many for the first four, such files settle today, and the docs promise that a key can be any idempotency key.
An empty text passes too, since one space is valid, and spaces around a value must make no difference to a retry.

**Cost.** Such transactions get `FF01`, and their earlier payments `amount_only`. The time was not measured.

**Test.** `IsoValueLimitsTest`. Two tests that needed a large transaction had a long name, and now have supplementary data. One had an invalid IBAN besides its error.

**Checked afterwards.** With the limits disabled, `IsoValueLimitsTest` fails.
