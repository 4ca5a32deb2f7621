# Bug 20: ACSC for a payment that was never made

**Found by** an independent model tester. After a client key's rotation, another customer's payment with a used `TxId`, the same bank and the same amount got
the first payment's `ACSC`. It still did once `--previous-key` was given. The gateway's and the ISO 20022 page also contradicted each other about this.

**Cause.** A key table that was rebuilt without the retired key stored a digest of the accounts and amount alone, for good, and the writer accepted that as a prefix.

**Fix.** Digests must be equal. Otherwise the gateway [compares the log's message](bug-19-rejected-but-settled.md), with the keys that it has now, so the table needs no rebuild.
If it cannot decrypt the message, and the amount does not show another payment, neither `ACSC` nor `RJCT` is proven. The request then gets a 503 that names `--previous-key`.
A third status for that one transaction would have been gentler, but a program for 0.2.0 may take everything but `ACSC` for a rejection.

**Test.** `IsoRetryTest.neverTakesAnotherMessageForARetryAfterAKeyRotation`.

**Cost.** Without the retired key, a file that holds such a retry gets no pacs.002, although its other transactions settle.
