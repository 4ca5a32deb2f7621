# Bug 163: two or three censoring replicas held a client for ever

**Found by** CI. `FailoverTest.stalledReplicasAreReplacedUntilOneMakesProgress` timed out in two of seven full runs. The first failure was not traced, and two later runs passed. That was a mistake: the test had found a real halt, which the fix of bug 49 had caused.

**Cause.** A client avoided a stalled replica for 4 to 64 s, but the grace period of an upload grew to 64 timeouts. Once an attempt outlasted the avoidance, the replicas that the client had left were its best candidates again, and the quickest answer to a probe won. In virtual time a client alternated between replicas 0 and 6 for an hour. On real sockets the order of the answers varied, so the test usually escaped. Reads and followers, whose timeouts also grow, use the same search.

**Fix.** A search takes replicas that have stalled only after the others, least recent first, and never in the same round. Capping the grace period by the size of the upload was rejected on paper: a small retry can need a large download.

**Test.** `SubmitFailoverTest.noCensoringReplicaIsTriedTwiceBeforeTheCorrectOne` and `theCorrectReplicaIsFoundAfterEveryReplicaHasStalled` failed before the fix. `FailoverTest` is unchanged.

**Cost.** For three hours after a stall, a client whose own replica fails may choose a more distant one. If all that have not stalled are down, a search takes more rounds.
