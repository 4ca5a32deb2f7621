# Bug 52: clients took an old configuration for the latest

**Found by** independent model testers. During an outage a valid key was called unlisted. The default streams shrank between two runs, so `retryAll` refused stored tokens. A relisted key could not connect, and a new linger was ignored.

**Cause.** Each value was fixed from whichever configuration the process knew when the client was built, usually the genesis.

**Fix.** `newClient` calls a key unlisted only after more than `f` replicas have answered, and otherwise waits. The default streams are chosen after the proof of freshness, from the most lanes of any epoch, so they never shrink. Taking them from the genesis would have broken the stored tokens of released programs. The key index and the linger are read on use, and `UNAUTHENTICATED` fetches the boundaries.

**Test.** `ChangedConfigurationTest` and `OldConfigurationTest` failed before the fix.

**Cost.** A default client writes more streams once governance has added lanes.
