# Bug 1141: retired vote keys could start a term that running clients and replicas followed

**Fixed** for those that know the later keys. **Found by** a review of [bug 221](bug-221-command-keeps-discarded-boundary.md), which named it as a cost.
In the simulator, four retired keys and two liars of seven made a correct replica exit as the holder of a discarded log.

**Cause.** Any later term won, whichever epoch's keys had started it.

**Fix.** A chain is left only for one whose first differing boundary has more than `f` signers with keys that are still current. The SDK asks the same of a certificate that proves a state, a receipt or a nonce, and has any other proven to be a prefix of the present log.
Accepting a branch that carries all known changes was rejected on paper: the thief could append a record of its own, since verifiers trust a boundary's quorum for that.

**What no protocol can fix.** A party that knows only the genesis gets the same messages from the thief as from members who never rotated their keys; see [the argument](../unavoidable-limits-of-trust.md#a-quorum-of-stolen-vote-keys).
Retired keys can also still sign a false time for a true prefix.

**Test.** `DiscardedLogTest.aTermOfRetiredKeysMisleadsNoReplicaAndNoClientThatKnowsTheirSuccessors`, which failed before. It covers a replica and a client's chain, and no read of the SDK.

**Cost.** Members that sign a plan with keys which they should have destroyed look like that thief. Clients must then be restarted, and a survivor with the later log stalls instead of exiting.
