# Bug 1165: each read of an archived index part listed the data directory

Fixed. **Found by** an independent model tester, who saw `readRange` time out on a replica with archived index parts, and suspected this.

**Cause.** A local miss made `TieredDisk` list the directory, to learn of another process's moves, even for a part that it knew to be archived. A proof reads dozens of nodes.

**Fix.** It lists only if it knows of no archived copy.

**Test.** `PruningTest.readsAnArchivedPartWithoutListingTheDataDirectory` failed before the fix. The tester's timeout was not repeated, so it may have had other causes too.
