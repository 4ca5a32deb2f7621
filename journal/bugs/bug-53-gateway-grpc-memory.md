# Bug 53, gRPC: uploads and the peer port had no memory bound

**Found by** an independent model tester, whose 700 concurrent uploads of 4 MB exhausted the direct memory; the peer port by [this journal](../library-assumptions.md).

**Cause.** A request was charged only after gRPC had buffered and parsed it. Neither port limited its connections.

**Fix.** `UploadAdmission` charges bytes as they arrive, and refuses the call beyond 64 MiB. Both ports use the replicas' bound on connections
and buffers, now `InboundConnections`. The peer port also limits calls, and closes a connection after a false token. Three more ways to turn
a small request into many objects are bounded: elements before parsing, keys in progress, and a statement's accounts.

**The first buffer bound, 256 MiB, was too low.** It closed the tester's connection, because 64 MiB of interleaved uploads retained 274 MiB of read buffers. It is 512 MiB.

**Tests.** `UploadAdmissionTest`; `PeerListenerTest.closesTheOldestAnonymousConnectionAtItsLimit`; `GrpcApiTest.reportsMistakesByStatusCode`.
The bounds on keys and accounts have no test of their own.

**Cost.** gRPC buffers are no longer pooled, and a request is scanned before it is parsed. Throughput was not measured again.
