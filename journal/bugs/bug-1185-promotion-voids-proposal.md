# Bug 1185: a promotion voided a signed proposal

**Found by** an independent model tester, on real processes. A proposal rotated the keys of a learner and of one of four voters. After the learner's promotion `submit` refused it.

**Cause.** The voters that keep their keys must be a quorum. The promotion raises that quorum from three to four, and the new voter does not keep its keys. Removing a learner had the same effect.

**Fix.** `propose`, `show` and `sign` refuse a proposal that any set of promotions would void (`Configuration.checkValidAfterPromotions`). Only a governance record adds a learner, so none can appear while a proposal is valid.
Replicas apply the rule as before, under every version. A proposal that an earlier release has signed can therefore still be voided.

| Rejected on paper | Why |
|---|---|
| Accept the record after the promotion | The log would depend on a replica that has yet to load its keys |
| Let replicas refuse it before the promotion too | It would void signed proposals that are safe to order |

**Tests.** `GovernanceCommandsTest.aProposalThatAPromotionWouldVoidIsRefusedBeforeItIsSigned`. The expected failure in `GovernanceRecordTest` demanded the first rejected option.
Its replacement, `signersRefuseExactlyTheProposalsThatPromotionsCanVoid`, compares the refusal with the validity after every set of promotions, for 126 proposals.
A review judged it weaker, as it checked no signed record. It now validates a quorum's record in each of those epochs, and `signersRefuseAProposalThatRotatesALearnersKeysUnlessItIsSplit` keeps the original case. All three tests failed with the fix reverted.

On real processes, `propose` refused such a pair of rotations.

**Cost.** Such a change needs two proposals even if the learner never starts. A change of one learner alone is always accepted.
