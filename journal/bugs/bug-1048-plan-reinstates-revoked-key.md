# Bug 1048: a plan makes revoked keys valid again

**Fixed** under protocol version 5. **Found by** an independent model tester.

After a plan from backups that precede a revocation, the thief's waiting payment was the resumed log's first instruction. Ordering the record again loses that race.

**Cause.** A plan could carry no governance record, and after a restore no replica knew of one.

**Fix.** A plan has `CarriedChanges`, which the term's first boundary applies. That block orders no batch. Each replica keeps its boundaries in a file beside its mark, which outlasts a restore of the data directory,
and the commands collect the latest verified chain from those files, from offers, and from a member's receipts and signed proposals. Every signer compares the plan with what it knows itself.

| Option, rejected on paper | Why |
|---|---|
| Order the records again in consecutive boundaries, before any batch | It needs no new format, but records expire, and promotions and member records are signed for one epoch |
| Put the signed plan in the boundary, and make its changes a rule of validity | A term can start in a later epoch than its plan's, whose validators cannot verify it. A replica instead votes for a term's first block only if it has the plan (`TermStart`) |
| Carry only governance records | Their signer bitmaps depend on promotions, and a revoked observer would read again |

**What remains.** Version 4 is frozen, so its plans carry nothing: the commands refuse until each member passes `--give-up-changes`. The same holds beyond 128 KiB of changes.
A change is lost if no host and no member has a trace of it. The file is written just after the commit, and not before it.

**Tests.** `DiscardedRecordTest`, whose first case was an expected failure and now founds at version 5, `CarriedChangesTest`, and a case in the Node verifier's `receipt.test.ts`.

**Cost.** Under version 5, an intact replica that restarts between a term's start and its first block votes only once `submit` has reached it again. Each command makes two more rounds of calls. Not measured.
