# Bug 284: a replica in a restart loop fired no alert

**Found by** an independent model tester. A replica exited 11 times in 482 s, and two of three Prometheus servers fired nothing.

**Cause.** Each successful scrape reset `TierlogReplicaDown`, and each failed one `TierlogReplicaNotReady`.

**Fix.** The second reads the last sample of two minutes.

**Test.** "a restart loop raises an alert" in `packaging/alerts-test.yml`. **Cost.** None.
