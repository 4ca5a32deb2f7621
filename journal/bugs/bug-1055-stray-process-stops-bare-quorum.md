# Bug 1055: a stray second process leaves a bare quorum stopped

Open. **Found by** an independent model tester.

A second process with a member's keys ran for a few seconds on an empty directory. The live replica exited, and a restart did not help. Nothing is lost.

**Cause.** A nonce in a mere proposal fences the live process and marks its disk, although a bare quorum cannot commit that proposal without it. The fix abstains while that nonce can commit, and keeps the disk trusted unless it does. That changes the fence's proof and its model, and was not attempted.

**Test.** `ReplacedProcessTest.aBareQuorumGoesOnAfterAStrayProcessHasEnded`, which is expected to fail.
