# Bug 1150: one lost block stopped a member's payments for ever

Fixed. **Found by** a review of the documented limits. If every replica had lost a block with one of the member's records, a gateway with a new table never became the writer. The upgrade to 0.4.0 rebuilds each table, so an old loss could stop a healthy gateway.

**Cause.** Only a record with a proof of pruning could be skipped. A loss has no proof, but skipping needs none, since refusing a key is always safe.

**Fix.** A record that no replica serves while the log commits becomes part of the `KeyGap`, after the same 15 s as a pruned one. `LostRanges` finds the next served record of the stream, which bounds the gap's indexes and dates.
A loss may be an archive's outage, so it probes each range every 20 s. A writer then renews its generation and reads the records. Fingerprint and start records hold no key, and leave no gap.

**A miss.** The model answers at once. On real processes the gateway first repeated the read ten times, for a minute each, and was not ready after 400 s. One such read for each attempt still took minutes for each stream, as an independent model tester showed.
Now only the first read has the full timeout, all streams are probed together, and the question whether a record is pruned no longer reads that record.
On four busy cores, in one run each, a new table was ready after 81 s with the first writer's start lost, and after 191 s with 16 payments on several streams lost.

That tester also saw a table cleared right after a skip. A caller's feed had raised the floor but not the certified time, so the anchor seemed to be of a longer log. The time is now refreshed after the floor is read. No test covers either change.

**What remains.** Records are read again from the start of a range, so one that is restored only in its middle stays skipped. Served records between two lost blocks are skipped if no probe hits them. Both only refuse keys.

**Cost.** While an archive is down, a gateway with a new table answers 410 for unknown keys instead of 503 for all. A table with a gap makes one look-up for each range every 20 s.

**Tests.** `KeyIndexTest.refusesOnlyTheKeysThatBlocksFromBeforeTheRetentionMayHold` and `.paysNewKeysPastALostPaymentAndReadsItOnceItIsRestored` replace the assertion that the gateway waits for ever. Also `.skipsNoRecordThatIsServed`.
Three tests of that class truncated the log to nothing, which the fingerprint now detects before the case that they test. They keep the first writer's start instead.
The script that first showed the bug damaged a generation record. Its copy damages a payment, and also checks the retry, a prefixed key and the repair.

**Checked afterwards.** With the search for lost ranges disabled, the three named tests fail.
