# Bug 1512: a replica with twice the log's bandwidth did not catch up

Fixed. **Found by** an independent model tester, over real TCP.

**Symptom.** After 20 s without its peers, a replica on a link of 16 Mbit/s, beside a log of 1 MB/s, was not ready within 100 s. It installed several snapshots, although the docs promise one only from 30 s of lag.

**Cause.** Its lane's leader kept pushing batches that it could not store. The link idled between answers, and slow answers were requested twice. The snapshot threshold assumed a block every 100 ms, where a leader makes one every 40.

**Fix.** See [the speed of replay](../replay.md#a-narrow-link-bug-1512).

**Tests.** `NarrowLinkReplayTest`, and `benchmarks/wide-area/run catch-up`.
