# Bug 1516: 13 million rows with random keys stalled every replica at once

**Found by** an independent model tester.

**Symptom.** A jar added one row with a random key of 16 bytes for each instruction. From 6.5 million rows on, full collections took 4.5 to 8 s. At 13 million the log committed one block in 15 s.

**Cause.** Only keys that differed in their last byte shared a page, so each row had a page, a leaf and a branch of its own: 270 bytes of heap for 24 bytes of data.
The heap was capped at 4 GiB on any machine, and nothing limited the rows. All replicas hold the same rows, so all filled up together.

**Fix.** From protocol version 6, leaves split by size and are outside the heap, the limit on that memory follows the machine, and a governed quota rejects further rows with `state_full`.
See [row-trees.md](../row-trees.md). `TreeStateTest` and `StateQuotaTest` cover it, and `benchmarks/large-state rows` measures it. Versions 4 and 5 keep their pages, since their digests cannot change.
