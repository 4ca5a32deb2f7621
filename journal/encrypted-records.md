# Encrypted records

**Problem.** Every member could read the idempotency keys and JSON attachments of all others (bug 1501), and the caller of a payment was on only one disk (bug 1505).
The key is also what makes a payment exactly-once, so hiding it must not let a gateway miss one. [formats.md](../docs/reference/formats.md#encrypted-record) has the result.

## What the log holds

| Option | Bytes added to a payment | Verdict |
|---|---|---|
| A keyed hash of the key, under a lasting secret of the member | About 0 | No. The secret can never be rotated, a feed cannot show the key, and the attachment still needs encryption |
| Sessions: order each wrapped key once, and refer to it | About 90, calculated | No. A receipt is then not self-contained, and retention prunes a session before its last payment |
| Two ciphertexts of the existing kind, one for both banks and one for the caller's name | About 300, calculated | No. It wraps a key for the payer twice |
| **One root key for the payer, and a key derived from it for the payee** | **224** | **Taken** |

A root key is reused for an hour between the same recipients, so a payment costs two AES-GCM operations and no public-key one. JSON attachments are not compressed.
A pacs.008 keeps its own ciphertext, and so has four wrapped keys where two would do. Moving its compressed message into the record's field would save 166 B of about 940.

**A supervisor** needs one more public key among `otherKeys` in `RecordCipher` and among the recipients in `AttachmentCipher`, and no change of format. AES-GCM does not commit to its key,
so a payer could show the payee and the supervisor different plaintexts. The content would then need a commitment, such as a hash of the shared key.

## Who encrypts

The writer does, on the threads that prepare a request. A standby forwards plaintext over TLS, so a takeover encrypts again for the current keys. Digests in the key table are of the plaintext, so tables, checkpoints and the comparison of retries
are unchanged, and a rotation does not touch them.

A pacs.008 waits for a commit to prove the payee's keys current, and the ledger rejects it if they have changed since. For JSON that would double the latency, and reject the payments in flight at each rotation,
although the payee keeps its retired key. So they settle. Only an attachment for a member with no usable key is made to fail, through the ledger's existing rule for messages.

## A record that cannot be decrypted

It joins the table's gap, like a pruned or lost one. Unknown keys then get "outcome unknown", new ones need a late date or the announced prefix, and a checkpoint, another gateway or the returning key closes the gap.
Stopping the gateway instead would have made a lost key a permanent outage.

The search after a 410 reads `idempotency_key` in a feed. A flag on the line would be missed by each existing program, which would conclude "absent" and pay again. So the feed fails, unless the caller asks for the flag.

## Gateways of the earlier release

A client of 0.5.0 refuses a genesis of version 6, but follows an upgrade to it. Its gateway would take an encrypted record for another program's, advance its table past it, and pay the key again.

| Option | Verdict |
|---|---|
| An upgrade step alone | No. One forgotten standby, or a rollback, pays twice |
| A record at which the old code fails | None was found: its parser catches every error of decoding |
| Replicas refuse the old gateways' bundles | It changes the core, and their tables and feeds would still be wrong |
| **Votes of an upgraded cluster sign another context** | **Taken.** Three lines, and an old client verifies nothing after the activation |

Under version 5 the new gateway writes the old format, so gateways are restarted in turn before the proposal. The old order restarted them after it, which added their outage to the log's.

## What still shows

Accounts, amounts, sizes, a jar's payload, the random prefix of a gap, and a cutoff, which is the time of some dated key. The SDK submits the bytes that it is given, so a program must call `RecordCipher` itself:
encryption is random, and the SDK's retries compare bytes. `submit` encrypts by default, and compares the decrypted winner on a retry.

## Cost

The target was 80% of the rate of release 0.5.0, for JSON batches of 100 payments with attachments of 313 B.

| Measurement | 0.5.0 | With encryption |
|---|---|---|
| Open loop at 30,000/s into a gateway on one core, on a quiet 32-core machine: payments/s in three alternating runs | 13,088, 19,613, 16,329 | 9,079, 11,528, 13,140 |
| After the change below: 200 callers in a closed loop, a gateway on two of the four cores that also run four replicas, on a busy machine: payments/s in three alternating runs | 39,593, 27,113, 37,320 | 34,733, 26,306, 30,566 |
| The gateway's CPU time for each payment in those runs, µs | 39, 49, 38 | 48, 56, 46 |

That first measurement was a wrong choice: it offers twice the capacity, so the core mostly refuses retries, and any added cost is amplified. It does show that a gateway under a storm of retries keeps only 70% of its earlier goodput.
A profile put encryption at 17% of the Java samples, a quarter of it in expanding AES keys. Each content key now keeps its own ciphers. The rest is the 56% more bytes to copy, hash and send.

The closed loop keeps 82 to 97% of the rate in each pair, and 82% by the medians. That is close to the target and noisy, and **still has to be repeated on a quiet machine.** The profile is flat beyond the encryption:
parsing JSON takes 15%, and the callers' log lines 7%.
