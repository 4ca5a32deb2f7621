# Bug 1055: a stray second process left a bare quorum stopped

Fixed. **Found by** an independent model tester.

**Symptom.** A second process with a member's keys ran for a few seconds on an empty directory. The live replica exited, and a restart did not help. Nothing was lost.

**Cause.** A nonce in a mere proposal fenced the live process and marked its disk, although a bare quorum cannot commit that proposal without it.

**Fix.** The live process treats an uncertified block with such a nonce as not received, so it signs nothing that extends it. It is fenced once a quorum has certified the block. The later process signs only above that block's commit, so the proof is unchanged.
The model needed no change either: its earlier process has always been free to sign for chains without the nonce.

**Failed attempts.** With that alone the log stayed stopped after the stray had ended, in two of four simulated cases. Validators that watched the nonce kept forwarding it to each new leader.
They now drop a nonce that the last leader has proposed in vain, and a running owner asks again. The first version of that still failed, because a forward that reached a leader with a full pipeline outlived the view.
A watcher therefore stops forwarding once it has seen the nonce proposed.

Fencing only on a commit was rejected on paper. A certified block must be extended, so the live process would abstain for ever with a trusted disk, and no plan would name it.

**What remains.** A bare quorum commits nothing while the stray runs. The live process is still fenced if the others certify the nonce without it, or if the stray runs on a clone of its machine, whose trusted disk sends a nonce to the lane at once.

**Tests.** `ReplacedProcessTest.aBareQuorumGoesOnAfterAStrayProcessHasEnded` was expected to fail. Four of the eight cases of `aStrayProcessThatNoQuorumAdmitsLeavesTheLiveOneRunningAndTrusted` failed before the fix. `ended_stray_process_stops_bare_quorum.py` held on real processes, in one run.

**Cost.** A replaced process that is still connected exits one round trip later. A leader that proposes a nonce and then fails has its successor asked anew. Neither was measured.
