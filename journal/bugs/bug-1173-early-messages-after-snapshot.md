# Bug 1173: a snapshot let a message of replaced keys count for their member

Fixed. **Found by** an independent model tester, who read the fix of [bug 1053](bug-1053-replaced-keys-bar-member.md).

**Symptom.** In the simulator, a replica held an invalid message for the next epoch, whose boundary replaced the sender's keys. It entered that epoch by a snapshot, and reported the member with the new keys as faulty.

**Cause.** Only the path through the boundary's commit dropped the early messages of replaced replicas.

**Fix.** Both paths share that filter.

**Test.** `FencingTest.anEarlyMessageOfReplacedKeysDoesNotCountAgainstTheirMember` failed with a snapshot before the fix. Its other case is the first test of the boundary's path.

**Cost.** None is expected. It was not measured.
