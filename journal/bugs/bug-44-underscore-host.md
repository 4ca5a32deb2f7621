# Bug 44: a host name with an underscore locked out all gateways

**Found by** an independent model tester; the SDK's part by [this journal](../library-assumptions.md). After one start with `--peer gateway_1:7482`,
every later gateway of the member exited.

**Cause.** gRPC throws `IllegalArgumentException` for a host that a URI cannot hold, and the election took every such exception for fatal, before it could announce another writer.

**Fix.** A gateway announces the IP address of such a name, and replaces an announcement that already holds one. Only a failure of the key
table ends the election. The SDK treats a replica with such an address as unavailable, and uses the others.

**Tests.** `WriterElectionTest.reachesAWriterWhoseHostNameHasAnUnderscore` and `replacesAnAnnouncementThatItCannotUse`; `ReplicaConnectionsTest`. **Cost.** None.
