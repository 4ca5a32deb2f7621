# Bug 1265: a replica could hide new events from `events --follow` for 30 s

Fixed. **Found by** an independent model tester, by reading. Followers and feeds refresh the floor every 10 s. A reader that polls `readEvents` did so only when its lease ended.

**Fix.** `readEvents` refreshes it too.

**Test.** `PolledEventsTest` took 30 s before the fix, and 14 s with it, including its start. **Cost.** One proof of freshness every 10 s instead of 30 s.
