# Bug 1174: a lane that had lost a quorum of its disks stopped for the epoch

Fixed from protocol version 5. **Found by** a review of what [bug 160](bug-160-lane-view-repeated.md) left.

**Symptom.** The lane stayed stopped for up to a day, unless the members ordered a governance record. Its streams used the other lanes, if there were any.

**Cause.** Nobody knows what such a quorum has signed, so the lane must not resume, and nothing else ended the epoch.

**Fix.** A member whose disk is untrusted in a stalled lane, and that has recovered in tier 2, signs that fact once a quorum of its committee has reported the same. A quorum of those signatures is a third kind of `LaneEvidence`.
It reaches the leader like the others, and the block that records it is a boundary. The next epoch starts all lanes afresh.

| Rejected on paper | Why |
|---|---|
| Resume the lane in a round that is derived from the log's time | It can fork from a commit that only other committees hold |
| End the epoch when a lane's tip has not moved for long | An idle lane's does not either |
| Let each voter judge whether an early boundary is justified | Voters that disagree would replace correct leaders |

**Failed attempt.** The first version had no limit, and `FaultyPeerTest` showed that a corrupted committee could then end an epoch at any time. The evidence is now valid only once the epoch has lasted a minute.

**Cost.** Liars that are a quorum of one committee can end an epoch after that minute, and so have the committees drawn again. With fewer they need correct members whose disks are untrusted. Time was not measured on real processes.

**What remains.** Under version 4 the lane still waits for a governance record. It also waits while too many of its committee are down to tell whether a quorum is lost.

**Test.** `LostLaneTest`. `anEarlierVersionKeepsItsEpoch` shows the earlier behaviour. Under version 4, three of the other cases fail, one of them with a log that orders nothing.
