# Bug 1411: after two plans from one backup, a liar stopped a replica on a new disk

Fixed. **Found by** an independent model tester, on real processes: six of six new disks exited after 16 internal restarts.

**Cause.** The liar's `TermNotice` had only the boundary that started the first plan's term, which the second plan had discarded. That is no mixed chain, so the fix of [bug 1367](bug-1367-joined-notice-stops-new-disk.md) let it pass.
A correct peer's later term then caused a restart, which forgot that term, and the nearest peer won again.

**Fix.** A later term replaces the boundaries of a discarded term without a restart, if the replica has stored none of them (`TermWitness.canReplaceBoundaries`). A process that a plan names already did so.
As at any new term, the replica then cancels its downloads and checks its stored blocks.

**A failed attempt.** The first version applied to a halted replica too, which then stayed halted after a second plan had kept its blocks. `HaltedStandbyTest` showed it. Such a replica still restarts.

**Not chosen.** Replacing every unstored boundary in this way would also save the one restart after a discarded boundary of the same term. That restart was left as it is, to keep the change small.

**Test.** `DiscardedLogTest.aNoticeOfADiscardedTermDoesNotRestartANewDisk`, which failed before. In the tester's script, none of six new disks restarted; that run preceded the exception for halted replicas.
