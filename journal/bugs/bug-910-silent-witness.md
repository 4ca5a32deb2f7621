# Bug 910: a silent witness keeps an emptied replica from catching up

Open. **Found by** an independent model tester, who read the [fix of bug 136](../copying-after-a-plan.md). That fix introduced it.

An emptied replica no longer counts itself among the witnesses of the current term, so it needs a quorum of others. Of four members, one that votes but sends no
`TermNotice` denies it that quorum. The commit of its nonce would do instead, but a replica that is far behind, or in an earlier epoch, does not see that block.
On real processes it was still at height 0 after 90 s, with the others at 1,255. Nothing is lost, and the log goes on. With the emptied replica, that is `f + 1` faults.

| Option | Verdict |
|---|---|
| Count the replica itself again | Rejected. It passes the simulated cases, but the witnesses then share only `f` members with a plan's quorum. All can be liars, which reopens bug 136. Waiting is safer |
| Give a lagging replica a proof that its nonce has committed, as clients get | The proper fix. Not built |

`SilentWitnessTest` has the case. The same tester found that the fix made `SupersededDiskTest` less strict: it now accepts a recovery by a plan.
