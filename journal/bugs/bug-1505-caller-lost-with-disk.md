# Bug 1505: the record of who paid was lost with one gateway's disk

**Found by** an independent model tester.

**Symptom.** After the loss of `--data`, a payment was known, but no file named its caller.

**Cause.** The caller was only in `callers/` and on standard error of the gateway that had received the request.

**Fix.** The caller's name is in the [encrypted record](../encrypted-records.md), under a key that the payee does not get. `statement-lines` and `/v1/log` show it at the payer's gateways.
`RecordEncryptionTest.theCallerOfAStandbySurvivesTheLossOfEveryDisk` covers it.
