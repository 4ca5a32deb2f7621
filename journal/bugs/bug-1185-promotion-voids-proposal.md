# Bug 1185: a promotion voids a signed proposal

Open. **Found by** an independent model tester, on real processes. A proposal rotated the keys of a learner and of one of four voters. After the learner's promotion `submit` refused it. Nothing is lost; the members split the proposal and sign again.

**Cause.** The voters that keep their keys must be a quorum. The promotion raises that quorum from three to four, and the new voter does not keep its keys.

No fix was tried. Accepting the record would make the log depend on a replica that has yet to load its keys. `propose` could instead refuse what any pending promotion would void.

**Test.** `GovernanceRecordTest.aPromotionVoidsNoProposalThatRotatesTheLearnersKeys`, which is expected to fail.
