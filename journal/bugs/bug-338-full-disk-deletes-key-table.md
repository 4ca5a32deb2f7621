# Bug 338: a start on a full disk deleted an intact key table

**How it ended.** Fixed: `TableDamage` deletes a table only for corruption or a missing file. Any other failure ends the start.

**Found by** an independent model tester, who failed the gateway's writes with `ENOSPC`.

**Cause.** Opening RocksDB flushes its write-ahead log. Every exception from that counted as damage.

**What the status code does not show.** A missing manifest is an I/O error, so the gateway looks for that file itself. A corruption whose
text names an I/O error other than a missing file does not count as damage.

**What failed.** A test that put directories under the names of RocksDB's next files made no write fail: the table opened anyway. The
tests now make each existing file unreadable, and pass the status of a full disk to the classification.

**Tests.** `RocksKeyTableTest.keepsATableWhoseDiskIsFull` and `keepsATableWhoseStartCannotReadAFile`.
