# Bug 29: a truncation just before a write went unnoticed

**Found by** the project's own journal (lost-blocks.md).

**Cause.** The size was checked before the write, and a write past the end restores the size with zeros.

**Fix.** After each write to the kernel, `TruncationCheck` reads back the last byte below it that was not zero. A truncation that has lost anything has zeroed that byte. `O_APPEND` would cost nothing, but a direct write must rewrite the last block.

**Test.** `DirectFileTest.aTruncationDuringAnAppendFailsThatAppendOrTheNextSync` failed before the fix.

**Cost.** One read of one byte for each write of a segment.
