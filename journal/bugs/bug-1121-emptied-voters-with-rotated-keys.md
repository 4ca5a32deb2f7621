# Bug 1121: emptied voters with rotated keys cannot start, which blocks a plan

**Fixed. Found by** an independent model tester, on real processes. It is a remainder of bug 1113. Two of four members had rotated their replica keys, all voters lost their disks, and a standby had the whole log. Those two exited at each start, so no plan could be proposed.

**Cause.** `EpochDiscovery.fetchConfiguration` read only the boundaries that peers had committed.

**Fix.** If those do not list its keys, a replica also reads the boundaries that it or a peer has [retained](bug-1048-plan-reinstates-revoked-key.md), and those that peers have been offered.
If every host is new, the first start can still precede the standby's offer, which takes a few block timeouts. The next start then succeeds.

**Test.** `GovernanceCommandsTest.anEmptiedFounderWithRotatedKeysStartsWhileOnlyALaterMemberHasTheLog`, which was an expected failure.

**Cost.** A start with wrong keys fails after two more rounds of calls. Not measured.
