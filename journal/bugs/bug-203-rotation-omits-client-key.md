# Bug 203: a rotation omitted a client key that was kept elsewhere

**Found by** an independent model tester. The operator copied the new keys to the gateway's host, which overwrote the only old one, and an earlier message became unreadable.

**Cause.** `keygen --rotate client` skipped a missing key. Earlier keys were also named by their position, so two could get one name.

**Fix.** The rotation is refused without the key that it replaces. An earlier key's name has its hash.

**Test.** Two tests in `ClientKeyRotationTest`, which failed before the fix.

**Cost.** The key must be copied back for a rotation. A lost one is replaced together with the replica's keys.
