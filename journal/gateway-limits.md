# Limits of the gateway that remain

## A retry after the retention pays again

A request has only its key and its payment, so after the retention a retry equals a new payment that reuses the key. The released API promises that such a key is new again.
The gateway cannot serve both, and every alternative changes the contract:

| Option | Why not |
|---|---|
| Keep every key for ever | At 30,000 payments/s and 80 B a key, the table grows by 200 GB a day, and a rebuild reads the whole log. A bank that reuses its `TxId`s would have valid payments confirmed but not paid |
| Require the time of the first attempt in each request | Every existing caller would be refused |

A caller can already exclude the case: a payment whose `expires_at` lies within the retention cannot settle again, because a late retry is expired. A small member can choose a long retention.

## A revoked key decrypts earlier messages

See [bug 17](bugs/bug-17-stale-encryption-keys.md#what-cannot-be-fixed).

## The SDK can write a gateway's streams

`submit` refuses streams 256 to 511, and `setStreams` does not. This was suspected of breaking the fence, but it only costs time. The writer compares each ordered entry with its own bytes,
and stops at a foreign one. Its successor's fence then covers all that it had signed. `PaymentWriterTest.savesEachKeyOnceAlthoughAnotherProgramWritesItsStream` shows that.
A refusal would break the programs of members that use these streams and run no gateway.
