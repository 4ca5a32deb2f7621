# Bug 850: no payment feed listed the expiries directly before a jar

An expiry has the index of the log's next instruction. If a jar executed that instruction, the feed failed before the expiry, and a later feed started after it. The reservation looked pending for good.

The feed now delivers those expiries once the log has the jar's first instruction, in a page whose `nextIndex` follows it, and then fails. The Node verifier and the PostgreSQL example list them too.
Delivering them at once, with an unchanged `nextIndex`, would repeat them at each reconnection.

Test: `MemberFeedTest.aFeedDeliversTheExpiriesDirectlyBeforeAJarOnce`, and `feed.test.ts`.
