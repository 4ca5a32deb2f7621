# Bug 1054: a standby that restarted during its promotion counted as a lost disk

Fixed. **Found by** an independent model tester.

**Symptom.** If the quorum needed that site, the log waited for a plan. Nothing was lost.

**Cause.** A standby's nonce never commits, so its disk was untrusted, and the nonce of its promotion was only in memory.

**Fix.** A standby or learner takes over its mark once it is ready for promotion, and stays untrusted. While the directory matches that mark, it keeps the [ids of its starts](bug-1170-clone-signs-beside-original.md).
A later process thus recognises the nonce in the boundary as its predecessor's, and trusts the disk from that boundary on. It then starts like any restarted voter, by its nonce or a roll call.

| Rejected on paper | Why |
|---|---|
| Trusting the disk when it prepares the switch | A replaced disk may not know that an earlier one has voted |
| Storing the nonce without a mark | A backup would have the same nonce |
| Committing a nonce through a voter first | The boundary already commits one |
| Taking the mark only when the switch is requested | A power cut right after the request would lose it |

**What remains.** The disk stays untrusted if it skips that boundary by a snapshot before it has learned of it. A quorum has then gone on without it.

**Tests.** `ObserverTest.aBareQuorumResumesWithAStandbyThatHasRestartedDuringItsPromotion` was expected to fail. `aBackupOfAStandbyFromDuringItsPromotionCompletesNoQuorum` guards the other direction. `standby_restart_during_switch_needs_plan.py` held on real processes, in one run.

**Cost.** One record and one write of the mark for each start of an untrusted standby. A second standby process that catches up beside the same mark makes the first one's directory old.
