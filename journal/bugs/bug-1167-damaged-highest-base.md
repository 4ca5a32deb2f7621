# Bug 1167: a damaged base snapshot above every peer's horizon is never repaired

Open. **Found by** a review of the documented limits.

**Symptom.** Once the period is 0, horizons stop moving. If the base snapshot of the replica with the highest one is damaged, its `/readyz` fails for good. No data is lost: each peer has more history, so that disk can be replaced.

**Cause.** A state is fetched only from a peer whose horizon is at least as high, and a store's horizon cannot move down.

| Option | Verdict |
|---|---|
| Move the horizon up to a new base | Rejected on paper: it deletes history that must be kept |
| Lower the horizon to a peer's | Not tried. The indexes, outcomes and archive all assume that it only rises |
| Execute a peer's base and blocks up to the own horizon, without storing them | Not tried, for lack of time |

**Test.** `RetentionTest.repairsADamagedBaseAboveTheHorizonsOfAllPeers`, which is expected to fail.
