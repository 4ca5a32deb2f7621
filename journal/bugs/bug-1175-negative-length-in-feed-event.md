# Bug 1175: a feed event with a negative length threw the wrong exception

Fixed. **Found by** `MessageFuzzTest`, once new message types had changed its mutants.

**Symptom.** `FeedBatch.decodeEvents` threw `IndexOutOfBoundsException` instead of `DecodeException`. No replica decodes the events of a peer's batch, and no effect on a client was shown.

**Cause.** The length is a varint, which can be negative as an `int`, and `Decoder` only checked that enough bytes remained.

**Fix.** `Decoder` refuses a negative length. The fuzzer had demanded that this method never throws, although it decodes opaque bytes. It now allows `DecodeException` from that method, and nothing else.

**Test.** Seed 1 of `MessageFuzzTest` failed before the fix.

**Cost.** One comparison for each read. It was not measured.
