# Bug 1121: emptied voters with rotated keys cannot start, which blocks a plan

Open. **Found by** an independent model tester, on real processes. It is a remainder of bug 1113. Two of four members had rotated their replica keys, all voters lost their disks, and a standby had the whole log. Those two exited at each start, so no plan could be proposed.
Nothing is lost. With `bootstrap_address` set to the standby, the plan kept everything (one run).

**Cause.** `EpochDiscovery.fetchConfiguration` reads only the peers' own boundaries, and not those that a standby has offered them. No fix has been tried.

**Test.** `GovernanceCommandsTest.anEmptiedFounderWithRotatedKeysStartsWhileOnlyALaterMemberHasTheLog`, which is expected to fail.
