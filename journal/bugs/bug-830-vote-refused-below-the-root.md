# Bug 830: validators refused a batch whose certificate tier 2 had passed

**Found by** tracing the leaders that overloaded links deposed ([bug 530](bug-530-overload-margins.md)). **Fixed.**

**Symptom.** On links of 20 Mbit/s a correct lane leader fell about every 20 s, after a whole timeout without a commit. Earlier notes blamed a round that was
"close to the view timer". That guess was wrong: in the trace, all three validators held the batch after 0.3 s, and none voted.

**Cause.** A batch's header carries the certificate of an earlier batch, and a validator votes only if the batch descends from that one. On a slow link a batch
is in transit for longer than votes and blocks, which have a connection of their own. Tier 2 could therefore order past the certified batch first. The lane's chain keeps
nothing below the ordered tip, so the check failed, and the proposal was dropped without a trace. If that happened to every batch in the vote window, the leader
could propose nothing more.

**Fix.** The chain remembers the references of the last six ancestors of its root, which is the depth of the pipeline. The check stays exact.

| Simulated, 8 members at 20 Mbit/s, five times the capacity | Before | After |
|---|---|---|
| Correct leaders deposed, seeds 1 and 2 | 2, 1 | 0, 0 |
| Seeds 4 to 6 | Not run | 0, 0, 0 |
| Seed 3, in which the simulator pauses a leader for longer than the silence timeout | 1 | 1 |

The runs after the fix also had the longer repair delay of bug 530.

**Rejected.** Accepting any certificate of the same view below the root is safe while the committee is correct. In a corrupted one, it would let a
correct validator sign the commit of a batch on another branch.

**Tests.** `SlowLinkTest.overloadOfTheLinksDeposesNoLeader` and `LaneChainTest`.
