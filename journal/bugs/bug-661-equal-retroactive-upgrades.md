# Bug 661: two equal retroactive upgrades made a replay diverge

**Cause.** The state machine detected the start of a retroactive upgrade by a change of the overriding application. If a second, equal upgrade started right after the first, a replay saw no change, and
skipped `applyConfiguration`. The replicas that were running at the time had restored the state between the two, and had called it.

**Fix.** An override ends wherever an upgrade starts, so the call depends only on the height.

**Test.** `ApplicationReplayTest.aReplayAppliesBothOfTwoEqualAdjacentUpgrades`. An independent model tester found the bug.
