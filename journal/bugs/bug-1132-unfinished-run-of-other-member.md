# Bug 1132: one member's unfinished run stopped another member's `submit`

**Fixed. Found by** an independent model tester, by reading. With one directory of receipts and equal instructions, the second member was refused, and told to retry with the first one's token.

**Cause.** A record's name has a digest of the cluster and the instructions, without the member.

**Fix.** A run ignores records whose token is of another member. Adding the member to the digest was rejected: the records of release 0.4.0 would no longer be found, and their payments could be made twice.

**Test.** `RepeatedSubmitTest.anUnfinishedRunDoesNotStopAnotherMember` failed before the fix. **Cost.** None is known.
