# Bug 1052: after a change of site, a replica waited for its own answer

**Found by** an independent model tester. A bare quorum and its plan stalled if they needed a site whose log had not reached its latest switch.

**Cause.** The lease counted the validators of the latest epoch, but took the replica's id from the epoch of its log. The replica thus needed a quorum of others.

**Fix.** `Outbox.getLatestSelf` is the id in the latest configuration. The lease, the plan's coverage, the choice of sources, the history server and the loopback of messages that belong to no epoch all use it.

**Test.** `ObserverTest.aBareQuorumResumesByAPlanThatNeedsAnEmptiedSecondarySite`.

**Cost.** None known. Not measured.
