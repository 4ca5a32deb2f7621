# Bug 261: a follower skipped the entries that replaced discarded ones

**Found by** a model developer, who looked for the mistake of bug 221 elsewhere.

**How it showed.** A follower had read index 1 when a plan dropped it. Once the resumed log had regrown, the follower went on without an error, and never delivered the new instruction at index 1.

**Cause.** It checked each page against its next index and the log's size, but not against the log of its earlier pages.

**Fix.** It keeps its last page's certificate, and fails once the boundaries show that a plan has discarded that. Only its caller can undo what it did with the earlier pages.

**Test.** `DiscardedAnswerTest.aFollowerDoesNotSkipTheEntriesThatReplaceDiscardedOnes`.

**Cost.** A follower also fails if the discarded checkpoint was above all entries that it had delivered. A caller that starts a new follower at its old index still skips those entries.
