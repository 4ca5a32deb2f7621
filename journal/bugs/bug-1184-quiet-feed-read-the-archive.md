# Bug 1184: a quiet member's feed of a new payment read the archive

Fixed. **Found by** an independent model tester, on real processes. With S3 hung, such a page took 10.8 s instead of 0.2 s. The answer was right.

**Cause.** To find the first batch of a page, `FeedProver` read earlier ones, which for a quiet member are archived.

**Fix.** It searches the local batches first, and stops if the first of them states that its predecessor ended below the cursor.
Reading that field alone was rejected on paper: the doubling steps would still overshoot into the archive.

**Test.** `FeedProverTest` failed before the fix. In `quiet_feed_waits_for_hung_archive.py` the page now takes 0.2 s.

**Cost.** A search for an archived batch repeats its local probes; not measured.
