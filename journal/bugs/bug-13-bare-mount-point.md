# Bug 13: an unmounted archive was created again

**Found by** an independent model tester. The volume was unmounted before the first upload. Segment 0 went to the bare mount point, was deleted locally, and was hidden by the next mount.

**Cause.** Each upload created its directory, and an archive without segments counted as present.

**Fix.** The log's subdirectory and its link are created once, at the first start with an archive, with a file `created`. An upload needs that file or an earlier segment. A volume that is absent at that very first start cannot be told from a local directory; once it is mounted, uploads stop until an operator moves the subdirectory.

**Test.** `ArchiveTest.archivesNothingToABareMountPointEvenAfterARestart` failed before the fix.

**Cost.** None.
