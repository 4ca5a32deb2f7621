# Bug 1139: `query` and `getSchema` could join parts from both sides of a recovery plan

**Found by** an independent model tester, by reading. Each part was verified by itself, so earlier rows could be of a state that a plan had discarded.

**Change.** Both fail if the client's term has changed since their first part, as statements and event reads do.

**Test.** `QueryAcrossPlanTest`, against fake replicas that serve one page at a time. Both cases fail without the change. **Cost.** The caller repeats the query.
