# Bug 286: a pacs.008 got another answer after the upgrade

**Closed in 0.4.0.** The fix below is deleted, because it caused [bug 324](bug-324-invalid-header-rejects-finally.md). Every invalid file gets 400, whose text says that an earlier request may have settled its transactions.
The corrected file repeats their statuses. A rejection by 0.2.0 left no record, so no build can repeat it; that is an upgrade step.
Test: `IsoRetryTest.refusesInvalidFilesThatWereSettledAndReplaysTheirCorrections`.

The plan was also to delete the key `MsgId#position` and the digest forms of 0.2.0, after one retention on 0.3.0. That is wrong once keys are kept for good: those payments never expire.
Without the look-up, a settled transaction would get `RJCT FF01`, its sender would add a `UETR`, and it would be paid twice. So those few lines stay, as readers of stored data.

**Found by** an independent model tester. Files that 0.2.0 had settled despite a wrong total, or without `SttlmInf`, got 400 from an upgraded gateway (6 of 6).
Valid transactions that 0.2.0 had rejected by mistake settled when they were sent again (4 of 4).

**Cause.** The stricter checks of the whole file ran before the keys were looked up. 0.2.0 recorded no rejection.

**Fix.** A wrong sum, an invalid header, a control character, a conflicting charset and an oversized transaction no longer end the reading. Such a file submits no payment, and is compared with the log.
It gets 400 if none of its transactions is there, its pacs.002 if every valid one is, and otherwise 503 with the error.

| Other answer for a partly settled file | Why not |
|---|---|
| Settle the rest, as 0.2.0 would | One repeated transaction would let a new file with a wrong total through |
| `RJCT` for the rest | A final rejection would make the caller change every key because of one header field |

**Tests.** In `IsoRetryTest`: `repeatsTheStatusOfWhatThePreviousVersionSettledWithAWrongSum`, `repeatsTheStatusesOfFilesThatOnlyThePreviousVersionAccepted` and `neitherRefusesNorCompletesAPartlySettledFileWithAWrongSum`.

**Cost.** Such a file is read to its end before its 400, which also needs the member's writer.

## What remains

- **A rejection by 0.2.0 cannot be repeated.** It left nothing in the log or the key table, so the retry and a first attempt are the same bytes at a gateway in the same state, and a valid first attempt must settle.
  Keeping the old mistakes for one retention would turn them into final rejections of new, valid payments. Nothing is paid twice under one key, and 0.2.0 called only the statuses in the log final.
  `repeatsThePreviousVersionsRejectionOfAValidTransaction` is expected to fail.
- **Three limits that 0.2.0 lacked still end the reading:** 32,768 characters of group header, 256 prefixes, and 8,192 characters of inherited namespaces. Each bounds work that is repeated for every transaction or element,
  so reading on would undo it. A `GrpHdr` or `CdtTrfTxInf` in a foreign namespace ends it too. `repeatsTheStatusOfWhatThePreviousVersionSettledWithAnOversizedHeader` is expected to fail.
