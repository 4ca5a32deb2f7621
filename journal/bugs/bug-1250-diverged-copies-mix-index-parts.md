# Bug 1250: two diverged copies of a data directory mixed their index parts

Fixed. **Found by** an independent model tester by reading, and reproduced on the store alone.

**Symptom.** An old copy of a data directory runs and archives, and then the newer copy is put back. The check of the files and a whole scrub passed, and no block was missing.
A read of an old block then failed with `synced data is damaged`. No wrong block was returned.

**Cause.** The archiver takes a differing copy of a part for one that a repair has outdated, and replaces it. The newer directory then reads the other's positions, under valid checksums.

**Fix.** Before a directory replaces a part that it has not archived itself, it archives a file `branch-ID` with a random id. A directory with archived parts that finds an id which it lacks rebuilds its indexes, and adds an id of its own.

**Wrong guess.** The first test passed without the fix. With few local segments, the foreign segments make the store count nearly all those blocks as lost anyway.

**Not chosen.** A checksum for each archived part would have to read up to 64 MiB before the first entry.

**Test.** `DivergedArchiveTest`. Its case with 1,000 local segments failed before the fix. It was not run on real processes.

**Cost.** One more listing of the archive after each start, and a replay of the whole log after such a second restore. Parts that an earlier release has mixed have no marker. Not measured.
