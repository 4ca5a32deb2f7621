# Bug 230: a disk recovered from a noticed rollback without a new claim

**Found by** a model developer, from an independent model tester's lead.

**How it showed.** In the simulator, a machine was rolled back to a snapshot, saw its later vote in a certificate, and recovered. When the same snapshot was started again, it completed a quorum without any of the votes since.

**Cause.** That path set the recovery marker, but left the disk's status. The nonce had no tag and the identity stayed, so nothing exposed the snapshot, or a frozen host that it was taken from.

**Fix.** A disk that loses its trust in any way becomes a replacement, and only a stored claim clears the marker of tier 2.

**Tests.** `SupersededDiskTest.aMachineThatHasRecoveredFromARollbackSupersedesItsSnapshot` failed before the fix.
`RecoveryTest.clearsAMarkerThatTheOtherTierSetsOnlyByANewNonce` replaces a test that expected the earlier nonce to clear the marker.

**Cost.** Such a disk needs a claim and a second nonce, also if one tier had recovered before the other showed the rollback.
