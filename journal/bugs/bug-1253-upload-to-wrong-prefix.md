# Bug 1253: one upload made a wrong S3 prefix look like the archive

Fixed. **Found by** an independent model tester by reading.

**Symptom.** While only parts had moved, the archiver began an upload to an empty prefix. Any object makes a prefix count as present, so the archived parts would then count as lost.

**Cause.** The archiver required the archive to be present only once a segment had moved.

**Fix.** It requires that whenever the archive has the only copy of a file. A new archive would then never get its first upload after the loss of an earlier one, so creating it deletes the markers of the lost parts.

**Test.** Two cases of `S3PresenceTest` failed before the fix. They use a fake S3 client, and no server was run.

**Cost.** One listing before each upload while only parts have moved. Not measured.

**After an upgrade.** An independent model tester ran this against SeaweedFS, and found one refusal that 0.4.0 did not give. If an archive was lost under 0.4.0, and its successor is still empty at the upgrade, the old markers make it look like a wrong prefix.
The two have the same files, so the replica refuses the upload, and its message names the remedy: delete `archive-ID` once more. The changelog has that step.
