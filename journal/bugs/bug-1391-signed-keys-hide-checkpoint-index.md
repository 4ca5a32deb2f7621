# Bug 1391: signed keys hid the index that a checkpoint had

Fixed; no release had it. **Found by** an independent model tester. Gateway A was killed with a payment pending. Gateway B confirmed it and wrote a checkpoint. A restarted after the payment was pruned, and answered 410.

**Cause.** A restored the key from the keys that it had stored before signing, which have no index. Its table then lacked nothing, so it read no checkpoint.

**Fix.** The gateway remembers the identifiers that it has restored so. Once its table is complete, it merges a checkpoint that has read one of them, from its directory or from the writer.
It looks at each update until one is found, or until it becomes the writer.

**Not chosen.** Trying checkpoints before signed keys: a hung checkpoint disk would block a gateway that needs nothing from it.

**Test.** `PrunedKeysTest.aCheckpointSuppliesTheIndexOfASignedKey` failed before the fix in the two cases in which the later writer's start record is retained.

**Cost.** One more read of a checkpoint after such a restart. The identifiers are only in memory, so after a second crash before the merge the key still gets 410.
