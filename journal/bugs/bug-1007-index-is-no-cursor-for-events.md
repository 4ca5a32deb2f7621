# Bug 1007: a feed that resumed where the docs or an error said skipped or repeated events

**Found by** two independent model testers, on 0.4.0.

**Symptoms.** A `MemberFeed` that resumed at `getNextIndex()` skipped 16 of a jar's 10,000 events, and repeated a hook's. A feed below the
horizon named index 2 although the log started at 1, so the restarted feed lacked the payment at index 1.

**Cause.** Many events share a position: those of one instruction, and the hooks' before it. No index selects only some of them. The pruned
feed's last event was an expiry at position 1, and the error added 1 to get past it.

**Fix.** `FeedPage.getNextIndex` is no longer public, because no value of it could be right. `PrunedHistoryException` names the log's true
first index, and the cursor of the member's first retained batch, such as `1:2:0`. Every feed accepts such a cursor (bug 1022).

**Not chosen.** Letting a feed from index 1 skip the pruned expiry would hide it from a consumer whose stored index is 1.

**Tests.** `MemberFeedTest.theCursorOfAPrunedFeedSelectsEveryRetainedPayment`. It uses the new cursor, so it was not run without the fix.

**Scripts.** `pruned_feed_names_too_high_index.py` holds unchanged, and in a copy that passes the named cursor to `--from`. The program of
`member_feed_resumed_at_next_index.py` no longer compiles. A copy whose `MemberFeedResume.java` always takes `getNextCursor()` holds.

**Cost.** A program that calls `FeedPage.getNextIndex` must change. Speed was not measured.
