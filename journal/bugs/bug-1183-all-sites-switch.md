# Bug 1183: one boundary that switched the sites of all live voters stopped the log

Fixed. **Found by** an independent model tester.

**Symptom.** One member of four was down, and the other three promoted their standbys together. The standbys were cut off before the boundary committed, and learned of it through the client ports first.
A minute after the healing the new voters were still three blocks behind the demoted sites, and nothing committed. Nothing was lost.

**Cause.** A site that knows of its promotion is a voter of the latest configuration, and so followed only the other new voters. Only the demoted sites had the block. The transport did not dial them, and the replica dropped their answers.

**Fix.** While such a site still follows, it prefers its member's other site, dials it, and takes its answers. One member whose two sites both run then supplies the rest.

**What remains.** A promoted site does not ask another member's demoted site, so the log waits while no member has both.

**Test.** `ObserverTest.standbysThatLearnOfTheirPromotionBeforeItsBlockCopyThatFromTheDemotedSites` failed before the fix. The simulator does not model the dialling. The tester's script held on real processes, in one run.

**Cost.** A promoted site that must choose a source may first try a dead demoted site, for about a block timeout. That was not measured.
