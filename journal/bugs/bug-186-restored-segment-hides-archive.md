# Bug 186: a segment that was put back hid the later archived ones

**Found by** an independent model tester.

**How it showed.** After an operator copied an archived segment from a backup into the data directory, the archived segments above it counted as lost.
With that on all four replicas, 524 intact blocks were unreadable.

**Cause.** The lowest local segment counted as the end of the archive.

**Fix.** A sealed segment that the directory lacks is read from the archive, under the same check for foreign segments. The archiver then replaces
a differing copy by the restored one, as before. No other approach was tried.

**Test.** `ArchiveTest.readsTheArchiveAboveASegmentThatIsPutBack`.

**Cost.** While the archive is down, a deleted local segment is unavailable rather than lost, so its repair waits for the archive.
