# Bug 62: an archive revealed the secret with which to plant a record

**Found by** the project's own documentation. The other parts are in [bug-62-limits-against-coalitions.md](bug-62-limits-against-coalitions.md).

**How it showed.** A reader of the archive could build a frame that the store would accept inside a client's instruction, after damage to the header before it.

**Cause.** All segments had one secret, by which the store finds the next frame after damage.

**Fix.** Each segment draws its own, and is archived only once nothing can be added to it. The top 16 bits stay those of the log, which
the check for another branch's segments needs. A segment whose first frames are damaged took its neighbour's secret, so each is now also
recorded in `segment-secrets`; an archive alone has it in the end record. The format of frames is unchanged.

**A failed attempt** did not record the first segment's secret. `DamagedDisksTest` then lost that whole segment to damage at both its ends.

**Rejected on paper.** Deriving the secrets from one key would repeat them after a restore, when the other branch's archive has revealed them.

**Tests.** `ArchiveTest.rejectsARecordThatIsPlantedWithAnArchivedSecret`, `archivedSegmentDoesNotRevealTheSecretOfTheOpenSegment` and
`findsTheRecordsOfASegmentWhoseFirstFramesAreDamaged`.

**Cost.** One more sync for each segment. A secret has 48 unknown bits instead of 64. The segment that is open at an upgrade keeps the old secret.
