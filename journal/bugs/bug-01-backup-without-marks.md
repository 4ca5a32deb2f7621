# Bug 1: a backup without `mark-*` was trusted, and the log forked

**Found by** an independent model tester, on `fff5327`.

**How it showed.** Two of four members restored backups made with `tar --exclude='mark-*'`, as the docs advised. With a lagging third they
committed other instructions at a used index. Two payments of 900,000,000,000 settled from one account, and both receipts verified.

**Cause.** `HighWaterMark` adopted any directory with neither a mark nor a `mark-id-*` file, as formatted or as one of 0.1.0. The pattern drops both.

**Fix.** Adoption needs evidence from the log itself. Either the safety state is the one that `format` wrote, or only 0.1.0 can have written
the directory: it has no identity, its log is at protocol version 1, and it was not opened from a checkpoint of the later format. This version
stores an identity in the safety state right after the first mark.

**Rejected.** Renaming the id file leaves 0.2.0's backups trusted, and tools that skip empty files. Distrusting every used directory without
a mark would make the upgrade from 0.1.0 need a recovery plan.

**What remains.** A 0.2.0 backup of a log that is still at version 1, without its marks and without a usable index checkpoint, passes as 0.1.0's.
The peers' [claims](bug-02-superseded-disks.md) are then the only check.

**Tests.** `MarkFileTest.distrustsABackupThatExcludesTheMarkAndItsIdFile` and `.adoptsAUsedDirectoryWithoutAMarkOnlyIfTheFirstReleaseCanHaveWrittenIt`.

**Cost.** Each safety record has 24 more bytes. Earlier releases cannot open a directory on which this one has started.
