# Bug 1167: a damaged base snapshot above every peer's horizon is never repaired

Fixed. **Found by** a review of the documented limits.

**Symptom.** Once the period is 0, horizons stop moving. If the base snapshot of the replica with the highest one is damaged, its `/readyz` fails for good. No data is lost: each peer has more history, so that disk can be replaced.

**Cause.** A state is fetched only from a peer whose horizon is at least as high, and a store's horizon cannot move down.

| Option | Verdict |
|---|---|
| Move the horizon up to a new base | Rejected on paper: it deletes history that must be kept |
| Lower the horizon to a peer's | Not tried. The indexes, outcomes and archive all assume that it only rises |
| Execute a peer's base and blocks up to the own horizon, without storing them | Chosen |

**Fix.** When a round of the peers has offered no horizon that high, the replica downloads a lower base, or starts from the genesis. `BaseRebuild` fetches the blocks from there, and `BaseReplay` executes them in memory.
The result must have the certified summary of the replica's own horizon. This also ends the wait of up to an eighth of a period while horizons do move.

**Tests.** `RetentionTest.repairsADamagedBaseAboveTheHorizonsOfAllPeers`, which was an expected failure, starts from the genesis. `computesADamagedBaseFromTheLowerBaseOfAPeer` starts from a base.
In one run on four real processes, with the period set to 0 and horizons from 584 to 696, the replica replaced its deleted base at 696, and its audit passed.

**Cost.** A second state in the heap, one read thread, and the download of the blocks between the two horizons. A restart begins again. Not measured.
