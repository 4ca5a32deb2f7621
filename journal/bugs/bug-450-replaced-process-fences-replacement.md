# Bug 450: a replaced process fenced its replacement

**Fixed** (`FencingTest`). No release had this bug. An independent model tester found it by reading.

A process that had been frozen during its replacement woke, installed a snapshot, and so skipped the replacement's nonce. It then asked its peers for a start proof and requested a new nonce at the same time.
The proof fenced it, and its nonce fenced the replacement. In 3 of 12 simulated runs without a liar both exited with code 2, which no supervisor restarts.

| Option | Result |
|---|---|
| Treat a snapshot as a new start | One process remains, but the replaced one would always win |
| Send no nonce until `q - 1` peers have answered | The replacement remains. Both still exited if no peer had the proof, and a signature of the replacement arrived after the nonce had left |
| **That, and count as a starting process from then on** | The replacement remained in 40 of 40 runs. Without any proof the replaced process wins, and exactly one remains |

The wait costs one round trip after a snapshot, and needs fewer peers than the nonce's commit does. A proof above the snapshot's height now counts too, so that a snapshot from before the replacement's start does not let the replaced process win.
