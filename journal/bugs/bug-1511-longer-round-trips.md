# Bug 1511: leaders changed for ever after round trips had tripled

**Found by** an independent model tester, over real TCP. With round trips of 400 ms in a cluster that was founded for 140 ms, there were 26 to 39 leader changes in 35 s, and p99 reached 16 s.

**Cause.** Two round trips exceeded the base timeout. The backoff lengthened only a round's first commit, so every leader was late with its second.

**Fix.** The engine's limits follow the [pace](../pace.md), which comes from probes of privately drawn peers. Keeping the backoff for all commits was rejected on paper: a lying leader could have kept it up by being late.

**Test.** `SlowLeaderTest.leaderChangesEndAfterAllRoundTripsHaveTripled`, which fails if the limits ignore the pace. The tester's script was not run again.
