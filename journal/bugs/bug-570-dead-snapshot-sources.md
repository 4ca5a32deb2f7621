# Bug 570: dead snapshot sources delayed a bare quorum

Fixed. `SupersededDiskTest.aReplacementThatSkipsBlocksByASnapshotCompletesABareQuorum` showed it when an unrelated change shifted its random draws.

A replica that needed a snapshot asked its peers in a random order, and waited 1.4 s for each. With a third of them down, it drew four dead ones in a row.
The quorum needed that replica, so the log resumed after 6.4 s instead of 5 s.

After the first timeout, the replica now asks the peer from which it has last received a message. It does so only once, because a liar can always be that peer.
