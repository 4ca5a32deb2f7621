# Bug 180: a backup from before the first start forked the log

**Found by** an independent model tester, on `2de0d0ab`.

**How it showed.** Two of four members backed up their directories right after `format`, settled a payment with a third, and restored the backups on new hosts. With the fourth, which started late, they settled another payment at the same index.

**Cause.** The first mark was written at the first start. Until then a formatted directory was trusted without one, and so was every copy of it.

**Fix.** `format` writes the mark and binds the directory to it. A directory that an earlier release formatted has no mark, and must still start, so its copies stay a [rollback without a trace](bug-02-superseded-disks.md#what-cannot-be-fixed). The lab's directories get their mark at the first start, as before.

**Test.** `FoundingCommandsTest.aCopyFromBeforeTheFirstStartIsTrustedOnlyBesideItsMark` failed before the fix.

**Cost.** A founder must format on the replica's own host.
