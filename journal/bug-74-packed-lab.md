# Bug 74: the packed lab is unreliable and late (open)

**Found by** the project's own measurements; see docs/performance-one-machine.md.

**Cause.** Not traced.

**Fix.** None attempted yet.

**Test.** `PackedLabTest` is an expected failure for the latency of 300 processes. It needs a whole machine, so CI skips it. The start of 1,000 fails only sometimes, and has no test.

**Cost.** None.
