# Bug 101: a backup that was extracted over a replaced disk was trusted

**Found by** an independent model tester, on `fff5327`.

**How it showed.** Three of four members replaced their disks, and later extracted backups of the earlier ones over their data directories. They voted at once, and another payment settled at a used index.

**Cause.** A new store counts safety versions from 0, so the old log was above the new mark. Only the name of an empty file, which the restore left in place, tied the directory to the mark.

**Fix.** The safety state holds the mark's id. Once that is durable the mark is *bound*, and vouches for no log with another id or none. A directory draws a new id whenever it must take over the mark.
The store's secret was rejected as the link: a restored backup that has recovered shares it with the log that it replaced.

**What remains.** A mark of 0.2.0 is not bound, so such a restore just before the first start of this version still passes. It must be accepted for the upgrade to resume.

**Tests.** `MarkFileTest.distrustsTheLogOfAReplacedDiskBesideTheCurrentIdFile` and `.trustsAndBindsAMarkOfTheSecondRelease`.

**Cost.** Eight bytes in each safety record, and one in the mark.
