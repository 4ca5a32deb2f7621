# Bug 451: a nonce of a discarded log fenced a replica

**Fixed** (`FencingTest`). No release had this bug. An independent model tester found it by reading.

A nonce of a dead process is harmless because its base height is below the commit of any later nonce. A recovery plan that gives up blocks breaks that: the log becomes shorter within one epoch, in which the nonce's tag stays valid.
One liar put such a nonce into a batch while the replicas waited for the plan. Its member's replica remembered the base height, and exited with code 2 when the plan's first block committed its own nonce below that.

The remembered height now counts only until the boundary of its epoch is stored, and a plan's first block is a boundary. Ignoring the heights of batches alone would have left the same attack through uncertified blocks.
