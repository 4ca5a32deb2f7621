# Bug 1156: a transaction that 0.2.0 had settled was paid again once an identifier was added

Fixed for a file that keeps its `MsgId` and order. **Found by** a review of the journal. Release 0.2.0 paid a transaction without `UETR` or `TxId` under `MsgId#position`.

**Cause.** That key was looked up only for a transaction that still had no identifier.

**Fix.** On a log that was founded with protocol version 1 or 2, it is looked up for each transaction. If it is in use and the transaction's own key is not, that one gets `PDNG` and is not submitted.
`ACSC` would be a guess, and `RJCT` would invite a second payment.

**What remains.** With another `MsgId` or position too, the transaction equals the second of two equal payments, which must settle. A rejection by 0.2.0 left no record, so its retry equals a first attempt.

**Cost.** On such a log, each file waits for one more commit.

**Test.** `IsoRetryTest.doesNotPayAgainWhatThePreviousVersionSettledWithoutAnIdentifier`.

**Checked afterwards.** Without the look-up it fails.
