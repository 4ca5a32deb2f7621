# Bug 1651: a replayed merge could drop a replica's stream counters

Fixed. **Found by** seed 3 of `RandomRepairTest`, on one intermediate build. Other builds do not reach that layout of damage.

**Symptom.** After several damaged segments and a restart, a replica's store reported saved sequences as absent, although their blocks were intact.

**Cause.** The merger never merges into a span that starts without a state. But a repair replays the merge's record, and damage had meanwhile put such a span below the one to be merged. It became the last span, whose base every
look-up takes as exact, while its counters were all 0. A stream without a later instruction would also have lost its counter; that consequence was read in the code, and is what the test checks.

**Fix.** A merge record changes nothing if the lower span has no state.

**Wrong guess.** Searching all spans also made the seed pass, but would have left the counters wrong.

**Test.** `MergeRecordTest`.
