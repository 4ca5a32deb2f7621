# Bug 322: two public methods of SDK 0.2.0 were missing

**Found by** an independent model tester. A program of 0.2.0 got `NoSuchMethodError` for `StatementReader.resolveIndex`. Its comparison of the package with `javap` also showed `BoundaryFetcher.fetchOnce`, and nothing else.

**Cause.** Earlier fixes gave the first a parameter, and removed the second with its last caller.

**Fix.** Both signatures exist again, with the behaviour of 0.2.0.

**Test.** `ReleasedApiTest`. **Cost.** None.
