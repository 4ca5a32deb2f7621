# Bug 1233: a block of another log could release a held snapshot

**Fixed. Found by** an independent model tester, by reading. It was not run on real processes.

**Symptom.** Under a plan, a replica installs a snapshot only with a certified block above it. After an earlier plan two logs have committed blocks at one height, and a faulty source could supply that of the other log.

**Cause.** `PlanBaseDownload` checked the first block's height and commit certificate, but not its parent.

**Fix.** It checks the parent, and otherwise tries another source.

**Test.** `PlanBaseDownloadTest`.

**Cost.** None.
