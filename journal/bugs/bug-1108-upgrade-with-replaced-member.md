# Bug 1108: an upgrade to version 4 that also replaced a member stopped every replica

Fixed. **Found by** an independent model tester, on real processes. Release 0.3.0 ordered one record with `--protocol-version 4 --add-member X --remove-member 3` on four members. Release 0.4.0 then exited at every start: "voting member count is 3".

**Cause.** 0.3.0 checked the record with the new member as a voter, and 0.4.0 derived a learner from it.

**Fix.** Taking the role from the version that ordered the record was rejected: logs in which 0.4.0 made such a member a learner exist, and must replay. The member votes only where a learner would leave
too few voters, since no block can follow such a record under 0.4.0. The Node verifier has the same rule, without a test of its own. It has no cost.

**Test.** `GovernanceRecordTest.theRecordThatActivatesLearnersAddsVotersOnlyIfTheOthersAreTooFew`.
