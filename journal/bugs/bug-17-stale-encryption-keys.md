# Bug 17: a message was encrypted for replaced keys

**Closed in 0.4.0, as a limit.** Decryption needs only the ciphertext and the key. A signed bundle has left the gateway, so a liar may hold a copy, and no later record changes either input.
Releasing a message's key only after its payment is ordered would not end that either: the released key is itself a ciphertext on its way when the revocation is ordered.
`IsoEncryptionTest.letsARevokedKeyDecryptOnlyWhatWasSignedBeforeItsRevocation` tests the bound. Gateways pay only under protocol version 4, where such a payment does not settle unless the payee can read it.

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

## A payment that is already signed

The fix above left a gap: a signed bundle can be ordered at any later time, so no gateway can keep it from following the record. It then settled,
and a payee that had lost its earlier key could never read whom to credit.

**Fix.** From protocol version 3 the ledger compares a message's recipients, which are public, with the payee's current client keys. If none matches, the outcome is
`UNREADABLE_MESSAGE`, no money moves, and the payer gets `RJCT` with the cause. In a rotation by two records, only a payment that is delayed across both is rejected.

| Other option | Why not |
|---|---|
| Give each payment a short expiry | Any outage would reject valid payments, and the gap would only shrink |
| A transfer that names its configuration | Any governance record would reject all payments on their way, and released clients could not decode such transfers |
| The outcome `UNKNOWN_ACCOUNT`, which released clients know | The payer would tell its customer that a valid account does not exist |
| The gateway submits the payment again by itself | The log would hold two payments under one key, which every key table and receipt rules out |

**Tests.** `SettlementLedgerTest.settlesAMessageOnlyWhileThePayeeHasOneOfItsKeys` fails without the rule.
`IsoEncryptionTest.exposesToTheLedgerThatAKeyWasReplacedAfterThePaymentWasSigned` applies the rule to a gateway's own bytes.

**Cost.** A new outcome code, which a client of 0.2.0 cannot decode. The ledger reads the first bytes of each attachment.

## What cannot be fixed

- **A revoked key decrypts the messages that were encrypted for it,** including such a rejected one. Every replica has the ciphertext, and any of them may have copied it
  before the record. Decryption needs only that copy and the key, so no later step of the log can prevent it. Keys that are erased after use would limit the exposure,
  but a payee with a new disk, and an auditor, must read old messages from the log and the key alone. `IsoEncryptionTest` records this as an expected failure.
- **Under protocol versions 1 and 2 such a payment settles.** Their outcomes are those of the released builds, and history must replay.
