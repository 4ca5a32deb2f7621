# Bug 19: RJCT for a transaction that settled

**Found by** independent model testers, in two forms. A bank that reissues a rejected payment pays twice in both.

## A retry of a settled transaction got RJCT

It did so with another `expires_at`, with reordered attributes, or behind another transaction with its key.

**Cause.** A retry was recognised only by the key table's digest, which covers the expiry and the message's bytes. A transaction that the gateway itself
rejected was never compared at all.

**Fix.** If the digest differs, or a rejected transaction's key is in use, `RetryResolver` reads the payment from the log, decrypts it, and compares the two transactions as XML.
A normalised digest in the table was the alternative. It could not have matched the messages of 0.2.0, which lack prefixed attributes, and every later change of the normal form would have broken retries again.

## A transaction settled after its only answer, RJCT

A standby without the payee in its participants file rejected it, while the first attempt waited at the paused writer. A date or `FrTm` that arrives during the pause has the same effect.

**Cause.** A rejection reserved nothing.

| Option | Decision |
|---|---|
| Drop a request whose connection is closed | No: a proxy or a cut link hides the close |
| Let the writer refuse another participants file | No: the paused gateway can become the writer later, and dates are not covered |
| Use up the transaction's key | No: a correction could not keep its `UETR` |
| Order a record that forbids this key with these agents, amount and times | Taken |

The record is a row of the key table like a payment, so fences, recovery and retention apply unchanged. The writer checks it in the step that accepts a payment.
The gateway saves the record first and looks the key up afterwards, so a payment is either found or forbidden. The record's id covers nothing about customers, because every member can test guesses against it.
`FF01` needs no record: it depends on the transaction alone. Gateways of 0.2.0 ignore the record, so a rejection is final only once all of a member's gateways are upgraded.

**Tests.** `IsoRetryTest`.

**Cost.**

- No gateway can tell a delayed attempt from a later one. So an unchanged transaction needs a new key once its bank is listed or its date has come.
- There is a new gateway record, `X`, of 37 bytes. A file with one `RC01` took 0.55 to 0.84 s instead of 0.1 s.
- A retry of 20,000 transactions with another expiry took 1.6 to 2.1 s, instead of 0.4 to 0.7 s for the wrong answer. The method is that of [bug 4](bug-04-unknown-elements.md).
