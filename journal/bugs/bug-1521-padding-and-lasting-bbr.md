# Bug 1521: padding did not open TCP's window, and an outage chose BBR for good

Fixed. **Found by** an independent model tester, over real TCP at an MTU of 1,500 B. The lab's emulation has no congestion control, and the test machines' MTU of 60,000 B hid it.

**Symptom.** At a round trip of 140 ms, 2.2 MB of padding left a window of 2.0 MB/s instead of 16. After four splits of up to 3 s, 8 of 12 bulk sockets used BBR, and never changed back.

**Cause.** A written frame resumed the link only if its queue had frames, and padding is in no queue. So one frame left in each tick of 500 ms, and Linux grows a window only while it is full.
The choice of BBR counted all retransmissions, also those of an outage.

**Fix.** Padding frames follow each other at once. They have 32 KiB, and `TCP_NOTSENT_LOWAT` keeps the rest out of the socket, so that a batch waits for little of it. Padding ends when slow start does.
It waits a minute after a lost connection. `LossDetector` ignores retransmissions around a timeout unless a backlog lasts, counts samples instead of packets, and restores CUBIC after 30 s without a loss.

| `benchmarks/wide-area/run` | 0.5.0 | Fixed |
|---|---|---|
| `padding`: the median window | 2.0 MB/s | 16.4 MB/s |
| `outages`: sockets with BBR after the splits; 30 s later | 8; they never return | 2; 0 |

Each figure is one run on shared cores, from before the delay of a minute and the rule for a lasting backlog were added.

**Wrong guess.** Ignoring timeouts alone left 5 sockets on BBR, probably because a split of 0.5 s ends before the first timeout, and its repair looks like a burst of losses.

**Tests.** Those two cases, `loss`, and `LossDetectorTest`.
