# Bug 49, snapshots: a transfer restarted for ever on a slow link

**Found by** an independent model tester, with a real replica behind a proxy of 10 Mbit/s.

**How it showed.** A state of 3.2 MB had not arrived after 100 s and 125 MB.

**Cause.** An overdue range dropped the download. The next manifest, which is small and quick, reset the timeout's back-off, so 2 MiB always got 1.4 s.

Replay also repeated its requests for 4 MiB of batches faster than the link carried them, so every answer queued behind those.

**Fix.** Only a complete transfer resets the back-off. After two late answers, replay requests no batches until the snapshot is installed or a peer
says that it has none. The sweep for lost blocks has a back-off for each peer, for the same reason.

**Failed attempt.** The back-off alone passed in the simulator, but the real replica again had no snapshot after 100 s and 123 MB.

**Rejected on paper.** Smaller ranges would let a lying source trickle for one timeout per range, and so for much longer. Continuing a download
from another source would hide which one had lied.

**Test.** `SlowSnapshotTest`.

**Cost.** After twelve late answers, a source that trickles can take 16 timeouts for each range. A link that needs longer for 2 MiB still gets no snapshot.
