# Bug 792: no alert while nothing exported the cluster status

**Symptom.** With the shipped Prometheus configuration and no node exporter, no alert about the cluster status was even pending, although the cluster had no spare replica for a time.

**Cause.** `TierlogFewSpareReplicas` and `TierlogClusterStatusStale` both compare a series that does not exist then.

**Fix.** `TierlogClusterStatusMissing` fires on its absence. It requires a gateway target, because the timer runs beside a gateway, and a regulator has none.

**Test.** "a cluster status that no target exports raises an alert" in `packaging/alerts-test.yml`.
