# Bug 1263: with a long epoch chain, a gRPC client got no receipt

Fixed. **Found by** an independent model tester, by reading. `GetReceipt` and `ProveRows` return a file with every boundary. Above 4 MiB a default client failed with `RESOURCE_EXHAUSTED`, which tells callers to retry.

**Fix.** As for statements: the unary call fails with `INVALID_ARGUMENT`, and names `StreamReceipt` or `StreamRowsProof`, which send the same text in parts.

**Test.** `LongEpochChainTest` failed with `RESOURCE_EXHAUSTED` at 4,663,314 bytes. `GatewayInstructionTest` verifies a streamed proof of rows, of one part.

**Cost.** A client that has raised its own limit must use the streaming call too.
