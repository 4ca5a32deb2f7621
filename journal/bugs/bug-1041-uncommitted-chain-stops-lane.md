# Bug 1041: a lane certified more than a block may order

**Found by** an independent model tester, on real processes with one patched replica. **Fixed.**

**How it showed.** One lying lane leader of four stopped the log until the epoch ended, also after it had gone. Every correct leader of tier 2 was deposed, and `/readyz` passed.

**Cause.** A block moves a lane by two windows at most, and only to a commit certificate. Only a correct leader kept to that; no validator checked it.

- (a) The liar cleared the signer set of each header's `justify`. Validators verified an equivalent certificate instead, but derived their vote from the header, so the votes
  committed nothing. It sent only empty batches above full ones, so the lane looked idle and no timer ran.
- (b) With a window below 10 MB, one pipeline of full batches exceeds the limit without any forgery.
- `InclusionMonitor` timed a commit that no valid block could contain.

**Fix.**

- `CutLimit` holds the limit for blocks, leaders and validators. A validator votes only within 1.75 windows of its ordered tip, which is never above the parent tip of a later block.
- The last quarter window takes only empty batches that start a view or commit their parent.
- A certificate replaces a header's only if both have signers or neither has. An ancestor with content starts the commit timer, whether or not the leader has sent it.
- `InclusionMonitor` times the highest commit that one block may order.

**Rejected on paper.** The tester's limit of two windows for votes: a liar stops just below it, and its successor has no room for the batch that commits the chain.
A reserve for all empty batches: a liar fills that in one view. Skipping a lane whose highest commit is too large: a forged certificate would then hide a real one from the deadline.

**A failed attempt,** which an independent model tester broke, reserved only one batch for each view. Validators that have lost their disks send no commit votes, so a full lane of them never resumed.

**Tests.** `ForgingLeaderTest` with the new lies `clear_signers` and `overfill_lane`, `CutLimitTest`, and two cases of `FollowerTest`. Before the fix, the four runs with one lane
were stuck for good, and the two with a corrupted committee had 9 and 10 leaders of tier 2 in 15 s. Now each has one. On four real processes with a window of 9.6 MB, `overfill_lane` cost at most 0.9 s in one run.

The tester's script gives a deposed liar a second turn. That liar is now ignored for the epoch after its first forged header, so the script's set-up fails. An adapted copy skips the second turn
if member 0 has counted misbehaviour, and is otherwise unchanged.

**Limits.** The reserve is finite: over 25 views in a row that certify two batches with 2,000 nonces and commit nothing exhaust the smallest one, and any commit restores it.
A lane that an earlier release has already overfilled stays unused until its epoch ends. Ordering it would change the validity of blocks.

**Cost.** No format changes. A validator that lags tier 2 by three quarters of a window now delays its lane votes. Speed was not measured.
