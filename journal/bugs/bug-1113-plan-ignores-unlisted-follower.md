# Bug 1113: a plan asked no follower if all voters were empty

**Found by** an independent model tester, against the first fix of [bug 1020](bug-1020-plan-ignores-standby.md). The plan resumed from block 0, and the standby exited.

**Cause.** The commands took the followers from the latest epoch that a voter knew, and the genesis lists none.

**Fix.** Stalled replicas offer their boundaries to the voters, and the commands read addresses from them (`BoundaryOffers`). The tester's script held.

**Test.** `GovernanceCommandsTest.aPlanFindsALaterMemberAfterAllFoundersHaveLostTheirDisks`.

**Cost.** Up to three more calls in each discovery period of a stalled replica that the genesis does not list. Not measured.
