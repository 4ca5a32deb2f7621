# Bug 1234: a carried rotation could leave no quorum with keys

**Fixed;** no release has it. **Found by** an independent model tester, by reading, and reproduced with in-process replicas.

**Symptom.** Two of four hosts are restored with the keys that they had before their rotations. The plan carried both rotations, and the log stopped after its boundary. A second plan would need the missing keys.

**Cause.** A carried record skipped the check of readiness that governance makes.

**Fix.** `submit` first sends the signed plan as a dry run. Each voter reports whether it can load its next keys, and the command refuses if those that cannot leave no quorum. A replica whose site moves to another address counts as ready.

**A later find.** At first a replica that did not answer counted as ready too. An independent model tester lost one host and one member's keys, and the accepted plan stopped the log.
Once any voter lacks its keys, a silent one now counts only if the plan names a process of its other site. The tester's script held in one run. [Bug 1407](bug-1407-key-quorum-counts-absent-sites.md) has replaced that count.

**Rejected on paper.** A replica without its next keys could refuse to vote for the boundary. That blocks a valid plan in which one member has only its old keys and another only its new ones.

**Not checked.** A carried jar or protocol version. Unlike a lost key, either can be installed afterwards.

**Test.** `CarriedChangesTest.aPlanIsRefusedIfItsCarriedRotationsLeaveNoQuorumWithKeys` and `.anIgnoredMemberDoesNotCountTowardTheQuorumWithKeys`.

**Cost.** One more call to each voter. `RecoverRequest` and `RecoverResponse` have a new field each.
