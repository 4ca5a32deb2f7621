# Bug 1264: after a plan, `submit --token-file` refused to repeat its payment

Fixed. **Found by** an independent model tester, by reading. A plan had dropped two runs that shared a stream. The later one's rerun exited with 2, since its identifier would leave a gap.

**Fix.** In a log that has had a plan, a run with a token file fills the gap with empty instructions, as `retryAll` does. The earlier run then gets `conflict`, which proves that it has not paid.
`--retry` still refuses: a typed token with too high a sequence would pay a second time.

**Test.** `DroppedRunTest` failed before the fix. **Cost.** The earlier run needs a new token file.
