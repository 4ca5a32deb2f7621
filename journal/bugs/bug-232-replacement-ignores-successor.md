# Bug 232: a replacement that was itself replaced voted with the lower claim

**Found by** a model developer, in a search for the mistake of bug 228.

**How it showed.** In the simulator, a replacement was cut off between its claim and its second nonce, and another replaced it. It then returned and voted. Peers kept the other's claim, so that disk stayed trusted without those votes.

**Cause.** A replacement ignored other replacements' nonces, and kept the answers that it had before them.

**Fix.** Such a nonce, or a snapshot, voids a replacement's answers too. It asks again, finds the later claim, and claims above it.

**Test.** `ReplacedProcessTest.aReplacementThatIsReplacedBeforeItsSecondNonceCommitsClaimsAgain` failed before the fix.

**Cost.** One more round trip if a replacement installs a snapshot after its claim.
