# Bug 642: another peer's answer delayed a lane's fetching

**Found by** a model tester. A request that had timed out stayed open for ever, so that a late answer could be used. A liar that had once been asked
could therefore act on every later request. It could double the timeout after each other peer's silence, and lengthen the repair delay with a duplicate.
With a forged batch it could move the point from which the next answer resumes, and two liars could evict the current answer's chunks.
For blocks, any peer could make the asked one look useless by sending the same blocks first.

**Fix.** A useful answer closes all earlier requests. A late answer doubles the timeout once, and never moves the resume point or evicts the
current answer. Blocks have the fix of [bug 625](bug-625-dead-peer-asked-again.md).

**Tests:** `FetcherTest`, `ChunkAssemblerTest`.
