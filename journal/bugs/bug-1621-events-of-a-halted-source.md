# Bug 1621: lost events could not be copied from a source that had stopped

Fixed. **Found by** `DamagedSourceTest`, once each block had a state digest.

**Symptom.** After a recovery plan, three emptied voters lacked 143 batches of events for good, and their only source never exited. It had all of them.

**Cause.** A replica asked for a proof in the feed of its first certified state. If that state was later than the source's last, the source lacked the tree's newest hashes.
With a digest for every fourth block, the first certified state had usually been the source's own.

**Fix.** The replica asks for a proof in the feed's prefix up to the end of the gap. It takes that accumulator from its own proof of the next batch.
