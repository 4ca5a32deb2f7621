# Bug 1021: a plan dropped a receipted payment without a consent option

**Found by** an independent model tester. One replica of four was down during a payment, and the others lost their disks. All four commands succeeded, and only printed advice to compare a height that no receipt shows.

**Cause.** Consent covered only the data that a replica could show, and not what nobody could rule out.

**Fix.** If too few disks are intact, or the plan gives up a height, each command needs `--give-up-from-index`. The plan file has an order certificate that proves the first index at risk, so `sign` checks it without a report. The signed bytes are unchanged.

**A wrong guess.** The first design took the index from the plan's own block. That block is certified but may have lost a view change, so its indexes may belong to other instructions in the lost log. The index is that of the last commit that the plan keeps.

**A later find.** An independent model tester restored disks from before an earlier plan. The second plan then dropped a receipt below its index, because the first had used that index again. No disk shows a forgotten plan, so the refusal and the summary now name the kept term and the time of the kept commit, and say that all of any later plan's log is at risk. The option still takes only an index.

**Test.** `GovernanceCommandsTest.everyStepOfAPlanThatMayLoseAReceiptNamesItsIndexAndNeedsConsent`.

**Script.** It now requires that `propose` refuses and names exactly the receipt's index, and that the plan then keeps the earlier payment. Its control passes no option. A first adaptation also accepted index 0, which the tester found weaker.

**Cost.** One more option in such plans. Replicas of 0.4.0 report no commit, so the index is then the first of the plan's epoch.
