# Bug 17: a message was encrypted for replaced keys

**Found by** independent model testers. A gateway that was paused across a governance record settled payments that a new member, and one with a new key,
could never read, while the revoked key could. A key with the same first four bytes as another also hid a message.

**Cause.** The gateway encrypted for the last configuration that it happened to know, and `AttachmentCipher` silently omitted a payee that this lacked. Decryption
tried only the last recipient with a matching key id, and kept one secret for each id.

**Fix.**

- A request first proves the configuration current. Before each attempt to submit a batch, a proof older than 2 s is renewed, and the batch is encrypted again if the configuration has changed.
- A payee that has not joined, or has no usable key, gets a final `AC01`. `AttachmentCipher` throws for it.
- Decryption tries every recipient and secret with the id.

**Tests.** `IsoEncryptionTest`, and two in `AttachmentCipherTest`.

**Cost.** Each pacs.008 waits for one more commit, which concurrent requests share. That was within the noise for a single transaction on four idle replicas:
medians of 0.9 to 1.2 s, against 1.0 to 1.5 s before. During an outage even a malformed file now gets 503 or 504.

## Still open

A payment that is handed to the writer before the record, or within those 2 s, and ordered after it, keeps the earlier keys. The payee then needs its
retired key, as for a payment that was ordered a moment earlier. `IsoEncryptionTest.encryptsForAKeyThatIsReplacedAfterThePaymentIsSigned` shows it, and is expected to fail.

No gateway can close this gap: a signed bundle can be ordered at any later time, and replicas already hold its ciphertext. Neither alternative was built:

| Option | Why not |
|---|---|
| Give each payment a short expiry | Any outage would reject valid payments, and the gap would only shrink |
| A transfer that names its configuration, which the ledger rejects under another | It would spare the payee an unreadable payment, but the revoked key would still decrypt the log's copy. Released clients could not decode such transfers |
