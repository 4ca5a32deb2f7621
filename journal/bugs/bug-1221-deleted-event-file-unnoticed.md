# Bug 1221: the deletion of the newest event file went unnoticed

Fixed. **Found by** an independent model tester of the fix of bug 1028, on real processes. `/readyz` passed while 227 batches of a feed were missing.

**Cause.** The next append created the file again, before the check for absent files ran. Without its first group, all later ones were unreadable too.

**Fix.** Events and their copies go to a new file if the current one is shorter than what was written. The check then finds the old one absent.

**Test.** `EventFilesTest.noticesTheDeletionOfTheFileThatIsBeingAppendedTo`, which failed before the fix. `restoresNoBatchIntoADeletedFileOfCopies` fails without the copies' half.

**Cost.** One look-up of a file's size for each append; not measured.
