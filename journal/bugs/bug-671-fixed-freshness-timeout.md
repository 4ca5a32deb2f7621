# Bug 671: commands waited 10 s for a nonce, whatever the cluster's timeouts

With a block timeout above 10 s, one leader change made `governance` commands report that too few replicas answer. `FreshEpochFetcher` now retries refusals for at least one block timeout, and for four while
replicas accept the nonce and wait for a commit. A first version always waited two timeouts longer, which made the report of a stopped cluster too slow for `DiscardedConfigurationTest`.
`BoundaryFetcherTest` covers it. An independent model tester found the bug.
