# Bug 480: a repeated import was refused

Fixed before any release had it.

**Found by** an independent model tester, which killed an import of 2 GiB four times and repeated the command.

**Cause.** A member that imports its own archive writes the new log into the same directory or bucket. Once one segment was there, the command found two logs and asked for `--log`, and nothing told the two random ids apart.

**Fix.** The log to which the data directory is linked is the default source only if there is no other.

**Test.** `ArchiveCommandTest` failed without the fix.
