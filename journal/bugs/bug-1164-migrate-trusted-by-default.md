# Bug 1164: `migrate` without an option, and `lab up`, trusted a backup

Fixed. **Found by** a review of the documented limits.

**Cause.** No program can tell a directory of 0.1.0 or 0.2.0 from an old copy of it. The unsafe answer was the default of `migrate`, and a lab gave it by itself. A replica that trusts a backup can vote twice.

**Fix.** `migrate` needs `--latest` or `--restored`, and a lab's replicas refuse such a directory as all others do.

**Test.** `ReleasedDataTest.migratesNothingWithoutAnOption`. Before the fix, that class ran the same command and expected a trusted directory; those calls now pass `--latest`.
`released_large_batch_rejected.py` needs that option too.

**Not fixed.** A mark on the data volume misses a block-level snapshot of that volume, as `docs/reference/recovery.md` states. Such a snapshot restores every byte that a local check could read.
Distrusting that layout would make every power cut of a one-disk cluster need a recovery plan, and refusing it would stop every one-disk host.
