# Bug 1176: a process that a plan has replaced votes beside its replacement

Open. **Found by** a review of [bug 520](bug-520-process-under-plan-not-fenced.md), and reproduced in the simulator.

**Symptom.** A member's process is cut off, its replacement starts on an empty disk, and a plan names the replacement. The first process returns without having received the plan.
If the leaders leave out the replacement's nonce, both vote in the plan's term. The member then counts as one of the `f` faulty ones. No fork was constructed.

**Cause.** The replacement signs before its nonce has committed, and nothing in the log tells the earlier process whom the plan has named. A correct leader proposes that nonce within its first blocks, which stops the earlier process.

| Considered, not built | Why |
|---|---|
| Treat a new term without a plan as a restart | The log is stalled while the term starts, so the process resumes by a roll call. A faulty leader, which the bug needs anyway, can prolong that stall |
| Distrust the disk in that case | An intact member that the plan has ignored could no longer complete a quorum |
| Put the named members in the term's timeout certificate and boundary | The proper fix, which also covers an earlier host that restarts. It changes signed bytes in consensus and the boundary's format |

**Test.** `ReplacedProcessTest.aProcessThatAPlanHasReplacedSignsNothingInItsTerm`, which is expected to fail.
