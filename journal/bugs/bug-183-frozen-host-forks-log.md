# Bug 183: frozen hosts that woke after their replacement forked the log

**Found by** an independent model tester. The journal of bug 2 had dismissed the case as two replicas with the same keys, but an operator cannot tell a frozen host from a dead one.

**How it showed.** Two of six replicas got SIGSTOP, and were replaced on new hosts. Later the new hosts failed, the frozen processes woke, and with two lagging replicas they settled a second payment at a used index.

**Cause.** Only a starting process could come into doubt. Once confirmed, it ignored its replacement's nonce in the log.

**Fix.** Another process's replacement nonce, or a snapshot, now puts any disk in doubt, and voids the answers that it has had. Every answer to a view of tier 2 waits for the blocks that could show such a nonce, as a vote does.

The plain version would let one liar stall every replica in every block, since anyone can have a nonce committed. A replacement's nonce therefore ends with a 32-bit tag from the member's reply key, and each counts once.
Detecting the pause by a clock was rejected on paper: a suspended machine's clocks may not show it, and a host that is only cut off has none.

Two processes that are both connected during the replacement are still one liar.

**Tests.** `SupersededDiskTest.replacedProcessesThatWakeCompleteNoQuorum` failed before the fix. `.aForgedReplacementNonceCastsNoDoubtOnARunningReplica` guards the tag.

**Cost.** A running replica that installs a snapshot hears from a quorum before it votes. One that lacks a new view's base fetches it before it answers, instead of before it votes.
