# Bug 820: a new view's base batch was fetched late, from paused peers

**Found by** tracing the slowest lane after a simulated pause of a third. **Fixed.**

**Cause.** The old view's last batches travel by its relay topology, so the receivers of failed relays lack them. They noticed that when the new view's first batch
arrived, waited for the repair delay, and then asked a random member of the committee. A third of those were paused, and the quorum needed every live replica. One lane lost 450 ms.

**Fix.** A replica fetches the parent of a view's first batch at once, from the sender of that batch, which is running and holds it.

**Cost.** The base may arrive twice after a leader transfer. A lying sender can delay it by one request timeout, as any asked liar could.

**Test.** `LaneRepairTest.theBaseOfANewViewIsFetchedAtOnceFromTheSenderOfItsChild`. [Figures](../failover-tails.md).
