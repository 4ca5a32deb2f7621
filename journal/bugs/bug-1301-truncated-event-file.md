# Bug 1301: the truncation of the newest event file went unnoticed

Fixed. **Found by** an independent model tester of the fix of bug 1221, on real processes. `/readyz` passed while the events of about 200 blocks were missing.

**Cause.** The appender saw the short file and started a new one. It left the report to the check for absent files, but a truncated file is present.

**Fix.** It requests a scan, and so does the writer of restored batches. A scan that is already running may have read the file before, so another follows it.

**Tests.** The three cases of `EventFilesTest.noticesTheTruncation*` failed before the fix.

**Cost.** None without damage. A file that gets no further append is left to a read or the scrub, like any other damage.
