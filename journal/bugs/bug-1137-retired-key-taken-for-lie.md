# Bug 1137: the SDK took the rejection of a retired key for a lie

**Fixed. Found by** an independent model tester, by reading. The client avoided each correct replica for ten minutes, and its submissions waited for ever.

**Fix.** Once verified boundaries show that the key is gone, pending submissions fail with that cause. A bundle whose key has only moved to another index is signed again.

**Test.** `RetiredKeyTest`, with real replicas, timed out before the fix. `RevokedBundleTest` covers the rejection on an open call, for which the fake replica now checks keys. No test covers the moved key.

**Cost.** A submission no longer waits for its key to be listed again. [Bug 1213](bug-1213-relisted-key-leaves-gap.md) covers the gap that it leaves.
