# Bug 1622: a replica may not pass on the snapshot that it has just installed

Open. **Found by** `DamagedSourceTest`, once each block had a state digest.

**Symptom.** Under a recovery plan, the only surviving disk is paused after one emptied voter has copied its snapshot. The other voters wait until that source returns. Nothing is lost.

**Cause.** A replica offers a state only once it has committed a block that names it. If the plan's own block is the first to do so, that commit needs the quorum which is still waiting for the snapshot.
With a digest for every fourth block, at most one last block in four was such a block. Under load, most are now.

**Likely fix.** Keep the offer's order certificate with the installed snapshot, and offer both again. Clients must not get that certificate, since a plan may have discarded its block.

**Test.** `DamagedSourceTest.theyDoSoIfOnlyThePlansBlockNamesTheSnapshot` is expected to fail.
