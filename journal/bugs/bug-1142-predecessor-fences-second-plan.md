# Bug 1142: a dead predecessor's nonce stopped a process under a second plan

**Fixed. Found by** a review of [bug 520](bug-520-process-under-plan-not-fenced.md), which named it as an untested cost.

If a plan resumes from an earlier plan's uncommitted boundary, the next epoch is of that earlier term. A predecessor may have drawn a nonce there, and a liar could repeat it. The process exited, which could take another plan.

**Cause.** It took any term after that of the plan's epoch as proof that a nonce was drawn after the plan.

**Fix.** It compares with the plan's own term.

**Test.** `PlanFenceTest`, which failed before. It drives `DiskTrust` alone; the case was not run on a cluster.

**Cost.** None.
