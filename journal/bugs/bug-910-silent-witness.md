# Bug 910: a silent witness kept an emptied replica from catching up

Fixed. **Found by** an independent model tester, who read the [fix of bug 136](../copying-after-a-plan.md). That fix introduced it.

**Symptom.** On real processes an emptied replica was still at height 0 after 90 s, with the others at 1,255. Nothing was lost, and the log went on.

**Cause.** An emptied replica is no witness of the current term, so it needs a quorum of others. Of four members, one that votes but sends no `TermNotice` denies it that quorum.
The commit of its nonce would do instead, but a replica that is far behind, or in an earlier epoch, does not see that block.

**Fix.** After three block timeouts without a lease, a validator asks one peer after another to have a new nonce committed, and gets the proof that clients get. It accepts that only for its latest known term, and for 15 s after the draw.
Holders of a discarded log cannot commit a new nonce without a quorum, so bug 136 stays closed.

| Rejected | Why |
|---|---|
| Count the replica itself again | It passes the simulated cases, but the witnesses then share only `f` members with a plan's quorum. All can be liars, which reopens bug 136 |
| Send boundaries with the proof | The server already fetches them while its log does not grow |

**What remains.** A standby, observer or learner has no slot for a nonce at the leader, and still needs a quorum of witnesses.

**Tests.** `SilentWitnessTest`: one case was expected to fail, and a new one in an earlier epoch failed too. Two more forge the proof.

**Cost.** One small message in each block timeout from a replica that waits for a lease. Time was not measured.

The same tester found that the fix of bug 136 had made `SupersededDiskTest` accept a recovery by a plan. With up to `f` rollbacks it now demands one without, which held at once.
