# Bug 1028: replacing every disk destroys the events above a lost block

Open. **Found by** an independent model tester, on real processes. All replicas had lost one block. Their disks were then replaced one at a time, each after `/readyz` said
"no member has more of them". After the last one, `feed --from 0` and `events` failed on every replica, for a member that was no party to the lost block. Entries and outcomes were still served.

**Cause.** `PeerSweep` copies blocks, certificates and outcomes, but no events, and then counts the peer as exhausted. A new disk gets past events only by executing their blocks,
and nobody can execute above a lost one. The loss is permanent once the last old disk is gone.

| Option | Verdict |
|---|---|
| Copy feed batches in the sweep, verify them against the certified feed heads, and keep a peer on the list while it has batches that this replica lacks | Not tried, for lack of time |

**Test.** `LostBlockTest.keepsEventsAboveALostBlockWhenEveryDiskIsReplaced`, which is expected to fail: "this replica lacks event batch 21 of member 0".
Its control, `keepsEventsAboveALostBlockWhileOneOldDiskRemains`, passes.
