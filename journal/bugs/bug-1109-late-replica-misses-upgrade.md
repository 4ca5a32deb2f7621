# Bug 1109: a late replica never switches to its staged build

**Fixed** for upgrades from this build on; a released build cannot change. **Found by** an independent model tester, on real processes. A replica of 0.3.0 was down during the upgrade, a record that only version 4 can encode, and the key rotations of two of the three others. It stayed on the old build, and logged no error.

**Cause.** It switches once over `f` members hold the upgrade's boundary, and recognised them by the certificates of the last record that it can decode.

**Fix.** A rotation implies a later boundary. `GetBoundaries` now also returns the first boundary's quorum certificate alone, which a build can verify without decoding the record. It proves that a quorum has voted after the upgrade, whoever sends it.

| Option, rejected on paper | Why |
|---|---|
| Count the answers without checking certificates | A liar that withholds the boundary could then split the replicas with an attacker on the network |
| Switch after a long stall with the boundary's certificate alone | The same, only slower |

**Test.** `BoundaryFetcherTest.countsHoldersThatHaveSinceRotatedTheirCertificates`. As an expected failure it lacked the later boundary that lists the presented certificates, and so asked for the first option. It now has one, and also asserts that unlisted certificates alone do not count.
No build of version 6 exists, so the fix has not run on real processes.

**Cost.** Up to 16 more calls in each check while a replica waits for an upgrade. Not measured.

**After a review.** That test passed with any certificate accepted. It now also serves one with too few signers and the epoch's genesis certificate, and fails with that change. Its later boundary lists no certificate, since only its votes count.
`StateReadsTest.aReplicaServesTheVotesOfTheFirstBoundaryApart` checks the field at a real replica.
