# Bug 48, gateways: gRPC messages exceeded a default client's 4 MiB

**How the SDK's part ended.** Outcomes come in pages; see `ReadTest.readsOutcomesThatExceedOneMessage`.

**The gateway's part ended in 0.4.0.** A unary response above 4 MiB fails with `INVALID_ARGUMENT` and names its streaming form. A default client used to report `RESOURCE_EXHAUSTED`, which the docs
tell it to retry. The refusal goes by the actual size, so only a client that had raised its limit must change. Test: `GrpcApiTest.streamsFeedsAndStatesBeyondTheLimitOfOneMessage`.

**Found by** independent model testers. Feeds failed at the same index on every resume, after many fillers or one bulk file.
`GetPayments` of 100,000 keys and `GetStatement` of 200,000 accounts failed too.

**Cause.** A page was bounded in the log's bytes, before fields were added and attachments inflated. The unary answers had no bound.

**Fix.** Feeds are split by encoded size into messages of 1 MiB, each with its own `next_index`. An attachment that alone inflates to 4 MiB,
which only a payer's own program can write, is omitted over gRPC. `StreamPayments` and `StreamStatement` give the bulk answers in such messages.

**What cannot be fixed.** The unary answers still exceed the limit, so the tester's script, which calls them, still fails; a copy that calls
the streams gets all rows. 100,000 UUIDs with their identifiers are 5.9 MB, and the limit applies after decompression. Pages would silently
truncate the answer for existing programs, and a refusal would break those that have raised their limit.
Omitting the keys, which the request's order implies, would fit 100,000 payments, but those programs would then read empty keys. A statement of 2^24 accounts has 256 MiB of balances,
so no encoding fits it into one message. A default client gets every answer from the streams. `MessagesTest` checks the unary limits, and records the rest as an expected failure.

**The outcomes of a large block.** A proof has one byte for each instruction of its block, and the SDK accepts 8 MiB. On `d0f37cab`, with a declared round trip of 10 s,
no outcome of a block of 9,011,201 instructions could be read. `GetOutcomes` now answers in pages of 2 MiB. A Merkle tree over the codes would make each page verifiable alone,
but would not help for the blocks that are already certified. Pages are verified only once joined, so the SDK first proves the block's size, which bounds what a liar can send.

**Tests.** `GrpcApiTest.streamsFeedsAndStatesBeyondTheLimitOfOneMessage`; `ResponseSplitterTest`. **Cost.** Two more methods.
