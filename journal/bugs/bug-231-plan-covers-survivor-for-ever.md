# Bug 231: an old plan let emptied disks confirm a replaced survivor

**Found by** a model developer, from an independent model tester's lead.

**How it showed.** In the simulator, a survivor of a plan was cut off and replaced. When it returned, two emptied disks that had lost the replacement's claim answered it, and it became active with its old safety state.

**Cause.** A plan lets any quorum's answers resolve a doubt. That ended when the disk became confirmed, which a survivor already was, so it lasted until the next doubt, however late.

**Fix.** A plan does not cover a doubt that arises once the log is above the plan's block.

**Test.** `ReplacedProcessTest.anEarlierPlanDoesNotLetEmptiedDisksConfirmAReplacedSurvivor` failed before the fix.

**Cost.** None is known.
