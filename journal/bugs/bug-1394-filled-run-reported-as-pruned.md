# Bug 1394: a run whose identifier was filled reports `pruned`, although it has never paid

Open. **Found by** an independent model tester. A plan dropped two runs of `submit --token-file` on one stream. The later one was repeated, and filled the earlier identifier with an empty instruction (bug 1264).
The earlier one was repeated after that was pruned. It reported `pruned`, with "may have saved it" and "Do not submit it again". That is true of what it knows, but leaves the payment unmade.

**Cause.** After pruning, the log has only the stream's counter, which is the same whether the filler or the run's own repetition took the identifier. `conflict` tells a script to pay again, so it needs a proof.

**Designs that were considered.** None was built.

| Design | Why not |
|---|---|
| Report `conflict` if the token is from before a plan | The plan may have kept the run, or a repetition may have saved it. Both would pay twice |
| Record each repetition in the token file | `--retry` with the printed token, or a copy of the file, repeats the run without a record |
| Let the later run note the filled identifiers | A second plan can drop the filler, after which the earlier run pays and the note is wrong |
| Do not fill on a log with a retention period | Bug 1264 returns: the later run cannot pay until something takes the earlier identifier |
| Let the later run store the filler's receipt in `--receipts` | It looks sound, and is the one to try. The earlier run must prove that the receipt is of the present log, since `verifyReceipt` also accepts one of a discarded log. It helps only runs that share the directory |

The last needs an independent test, since an error in it pays twice, while the present answer only refuses.

**Tests.** `PrunedFillerTest.aRunWhoseIdentifierAnotherRunHasFilledReportsAConflict` is expected to fail. `RetentionCommandsTest` has the run that has paid, which must still report `pruned`.
