# Bug 1020: a plan dropped a payment that a running standby held

**Found by** an independent model tester. All four voters were restored from backups while a standby had the whole log. A plan without options resumed from the backups, and the standby exited.

**Cause.** The commands asked only voters, replicas without a vote refused `Recover`, and no voter could copy from one.

**Fix.**
- The commands take boundaries and reports from every listed replica. A follower's verified certificates count like a voter's.
- Under a pending plan, a voter's pulls also address the followers that have asked it for a block above the plan's (`PlanSources`). They serve their log as a damaged voter serves its prefix.
- A follower had no certificate of its last block, since the next block carries it. A `FollowResponse` now has it (`TipCertificates`). Without it, every such plan would have dropped the follower's last blocks, and stopped the follower.
- The plan file and `Recover` carry the boundaries that only a follower has, since an observer's ports are closed to most members.

**Designs that were dropped before any code.** A refusal that names `archive import` is safe, but leaves the copy to the operator, and loses the last blocks. Letting a voter run the `FeedFollower` needs a change of mode, which a lying observer could hold it in. Letting every stalled replica fetch boundaries from observers would spread those of a discarded log.

**A failed attempt.** The first version kept that certificate only in memory. The script's `MODE=import` restarts the standby, and `propose` then asked for `--give-up-height`. The follower now writes it to a file, without a sync.

**A second failed attempt.** An independent model tester emptied all voters. The genesis lists no follower, so the commands asked none. Stalled replicas now offer their boundaries to the voters (`BoundaryOffers`). The voters only keep them for the commands, since they may be of a discarded log. `GovernanceCommandsTest.aPlanFindsALaterMemberAfterAllFoundersHaveLostTheirDisks` covers it.

**Script.** Every plan command gets `--give-up-from-index` with the index after the payment's. It held.

**Not fixed.** A power cut can lose the last certificate, and the follower's last blocks then need `--give-up-height`. Voters take no snapshot from a follower, so a pruned or incomplete one needs `archive import`. Neither loses anything without consent.

**Test.** `PlanSourceTest`.

**Cost.** One more certificate in each `FollowResponse`, and one small write with each sync of a follower. The commands wait for each unreachable follower, at most 20 s in all for the reports. Not measured.
