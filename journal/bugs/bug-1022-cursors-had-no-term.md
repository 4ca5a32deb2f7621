# Bug 1022: feeds that resumed after a recovery plan skipped and repeated payments

**Found by** two independent model testers, on 0.4.0.

**Symptom.** After a plan from backups, a consumer resumed at its stored `next_index`. It never got two new payments, got two repeated ones
twice, and booked 824 of 150,615, with status 200. `events --follow` ran through a plan, and skipped the events that had taken the batch
numbers of discarded ones.

**Cause.** A plan reuses indexes and batch numbers, and a cursor had nothing else. Feeds compared the term only while they were open, and
`readEvents` never did.

**Fix.** `FeedCursor` has a term, and is the one cursor of the SDK, the gateway, the commands and the Node verifier. `CursorCheck` accepts a
cursor of an earlier term only if the boundary that ended that term has a log size which covers everything before the cursor. A cursor
without a term is of term 0, so the text of all cursors is unchanged until the first plan.

A cursor by batch has no useful index, and needs none. If the resumed log's batch before the cursor ends within the kept log, the discarded
log had the same batch. Every answer already proves where that batch ends. A hook's event at the first discarded index may be of either
log, so it counts as discarded.

| Option | Why not |
|---|---|
| A separate `term` parameter | A consumer must store two values, and a pruned feed still needs a batch (bug 1007) |
| Refuse every cursor of an earlier term | Consumers that were behind, and lost nothing, would stop too |
| The height of the page in the cursor | Cursors of 0.4.0 have none, and an idle member's cursor would be refused although none of its events was discarded |
| Accept a bare index if the plan gave up nothing | No replica can know that, which is why the members sign a plan |

**What remains.** If a second plan restores a disk that the first had discarded, the log has no trace of the first plan. A bare index that
was read between the two then passes if the second has kept that much. A cursor with a term is refused there. Only refusing every bare index
after any plan would close this, and with it every safe cursor of 0.4.0. `readRange` and `StatementReader.readStatement` take indexes of the
current log and return no cursor. `query` and `getSchema` may still take successive pages from both sides of a plan.

**Tests.** `DiscardedCursorTest`, `DiscardedCursorApiTest`, `DiscardedCursorCommandsTest` and `verifier/src/feed.test.ts`. They use the new
cursors, so they were not run without the fix.

**Scripts.** Since a plan needs explicit consent, each `recovery` command of the scripts needs `--give-up-from-index 0`. With only that added,
`feed_resumed_after_plan_skips_payments.py` and `events_follow_crosses_recovery_plan.py` hold. A stricter copy of the first requires 409 or
exit code 1 from nine readers, restarts at the cursor that the error names, and compares the booked sum with the balance. It holds too.

**Cost.** After any plan, even one that gave up nothing, a program that stores only `next_index` is refused until it uses `next_cursor`. A
cursor of an earlier term costs one scan of the boundaries. Speed was not measured. No signed bytes change.
