# Bug 754: the PostgreSQL consumer never stored the payments before a jar

It converted a whole page before storing any of it, so a jar's event made it exit without the earlier payments of that page, at every start: 702 lines in the reproduction.
If the jar had no event for the member, it instead continued across a period in which balances can change in any way.

A verified page now names `firstJarIndex`, from the boundaries as in the Java SDK. The consumer stores what precedes it, and exits.

Tests: the last ones of `verifier/src/feed.test.ts` and `examples/postgres-feed/src/store-feed.test.ts`.
