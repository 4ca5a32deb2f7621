# Bug 1522: a late load generator refused to start

Fixed. **Found by** five runs on many machines, each of which lost a part of its load.

**Symptom.** A shard of `bench` that was ready after `--start-at` exited with 2. Scanning a long trace took over 65 s on a busy host. `bench merge` then rejected the other shards' results.

**Cause.** The scan parsed each field as a `BigDecimal`, and put every row into a mapped hash table to find retries.

**Fix.** A late shard joins. It skips the rows that are past, because sending them at once would charge the cluster with a burst, and shortens the faults that have begun. `skipped_count` and `missing_shards` say what a result lacks.
The scan indexes only rows whose key does not rise. For 11.4 million rows it took 5.6 s instead of 12.1 s, once each on busy cores.

**Tests.** `SenderTest`, `RunStatisticsTest`, `WorkloadTest`.
