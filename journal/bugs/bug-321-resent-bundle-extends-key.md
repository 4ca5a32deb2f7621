# Bug 321: the keys of a resent bundle outlasted their retention

**How it ended.** Rows have no time any more. See [permanent-keys.md](../permanent-keys.md).

**Found by** an independent model tester. A payment was ordered, and its receipt lost in an outage of 3 h. With a retention of 1 h, its key was still `replayed` after 180 minutes.

**Cause.** After an outage the writer sends its cancelled bundles again. It took the log's time at that moment as a lower bound of their blocks' times, although the first sending may have succeeded.

**Fix.** A bundle keeps the bound of its first sending.

**Test.** `WriterOutageTest.expiresTheKeyOfAResentBundleByTheTimeOfItsBlock`. **Cost.** A few reads of block times after a long outage.
