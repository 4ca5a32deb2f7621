# Bug 1702: a recovery plan destroyed the only copy of undecryptable keys

**Found by** an independent model tester, on real processes.

**Symptom.** A gateway had lost a retired decryption key, and its table still answered for that key's records. After a recovery plan had dropped its last payment, it rebuilt the table and deleted the previous one.
The old keys then got 410 for good, and so did each dropped payment and each new undated key without the prefix.

**Cause.** A table or checkpoint from before a plan supplied only the records below the retention horizon. Any other was assumed to be readable from the log.

**Fix.** It also supplies the ranges of the present table's gap, as far as the plan has kept them. A range bounds its records by a sequence and an index, as a horizon does, so the same proof applies. `PrunedKeysTest` covers it.
