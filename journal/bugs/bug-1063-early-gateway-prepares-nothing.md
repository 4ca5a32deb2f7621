# Bug 1063: a gateway that was started before the upgrade prepared nothing

Fixed. **Found by** an independent model tester, on real processes. Under protocol version 3 its table stayed empty, so it read the whole history only after the activation, while no gateway could pay.

**Cause.** The wait for version 4 preceded the table's first update. **Fix.** The table is updated during that wait, and `/v1/status` says when it is complete. It has no cost.
The upgrade to version 5 keeps the table of 0.4.0, so it reads no history.

**Test.** `WriterElectionTest.readsTheHistoryWhileItWaitsForItsProtocolVersion`.
