# Bug 1059: a resumed feed of statement lines stalled on many expiries

**Found by** an independent model tester, on 0.4.0. This file covers the expiries; the slow feed from S3 has another cause.

**Symptom.** A feed that started between 16,000 reservations and their expiry sent nothing for 40 to 66 s, which is longer than a proxy waits.

**Cause.** An expiry names only its reservation. `StatementLineReader` read the legs of each with one blocking call, one after the other,
and likewise the currency of each closed account.

**Fix.** It collects a page's reservations first and reads them with `BulkRead`: 16 calls at a time, each for a range of reservations that
are at most 16 indexes apart. Closed accounts are read 16 at a time.

**Test.** `StatementLineReaderTest` counts the calls, and failed before the fix. `resumed_feed_stalls_on_expiries.py` holds unchanged.

**Cost.** A range downloads up to 15 other instructions for each reservation. Reservations that are further apart still take one call
each, so their gain is only the concurrency; not measured.
