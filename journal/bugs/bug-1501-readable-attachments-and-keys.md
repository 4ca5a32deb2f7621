# Bug 1501: every member could read attachments and idempotency keys

**Found by** an independent model tester.

**Symptom.** With default settings, member 3 read the attachment and the key of a payment from member 0 to member 1, through `read` and on its own disk.

**Cause.** Only a pacs.008 was encrypted. The same kind of leak was in the key of a pacs.008 and of an instruction, in the attachment of `submit`, and in two hashes against which a guessed key could be tested:
the id of a rejection, and the digest of a checkpoint.

**Fix.** All of these are encrypted or salted from protocol version 6; see [the design](../encrypted-records.md). `RecordEncryptionTest`, `UnreadableRecordsTest` and `RecordCipherTest` cover it.
