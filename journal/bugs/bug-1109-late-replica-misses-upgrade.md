# Bug 1109: a late replica never switches to its staged build

Open. **Found by** an independent model tester, on real processes. A replica of 0.3.0 was down during the upgrade, a record that only version 4 can encode, and the key rotations of two of the three others. It stayed on the old build, and logged no error.

**Cause.** It switches once over `f` members hold the upgrade's boundary, and recognises them by the certificates of the last record that it can decode. Every later build has the same rule.
Starting the staged build by hand should end it; that was not run.

| Option | Verdict |
|---|---|
| Count the answers without checking certificates | Not tried. A liar that withholds the boundary could then split the replicas with an attacker on the network |
| Switch after a long stall with the boundary's certificate alone | Not tried |

**Test.** `BoundaryFetcherTest.countsHoldersThatHaveSinceRotatedTheirCertificates`, which is expected to fail.
