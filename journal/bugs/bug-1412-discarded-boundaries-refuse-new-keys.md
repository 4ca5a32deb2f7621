# Bug 1412: after a plan, a liar made a new disk with rotated keys exit with 2

Fixed for a disk without a boundary. **Found by** an independent model tester, on real processes: 1 of 10 and 5 of 16 starts ended with "the key does not match the member's public key".

**Cause.** The replica looked for the record with its keys in a chain that only grows. If the first peer gave it the discarded log's boundaries, up to the epoch that the rotation ends or further, correct peers had nothing to add, and so seemed to confirm that chain.

**Fix.** While the replica knows no boundary, `fetchIdentity` searches with a replaceable chain, as clients do, and then copies the result. `waitUntilListed` uses such a chain too. That second change has no test.

**Test.** `DiscardedBootstrapTest`, which failed with that message before. In the tester's script, all 16 new disks became ready.

**What remains** (`aBackupFindsTheRotationOfItsKeysInTheResumedLog`, expected to fail). A disk that has stored a boundary, such as a backup from before the rotation, still searches with a chain that only grows. A liar that is asked first can make it exit with 2.
Another start can succeed, and a correct replica as `bootstrap_address` avoids it. Stored boundaries must not be replaced, so a fix needs a chain that is replaceable only above them.
