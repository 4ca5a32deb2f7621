# Peer transport and threads

## Problem

A replica has two cores and up to 999 peers, and a lab runs up to 1,000 replicas on one machine.
Earlier measurements on that machine set the constraints: waking a thread costs about 40 us, a message
between packed JVMs about 100 us of CPU, and a TLS handshake between cold JVMs about 10 ms. A healed
link must carry messages again within about a second, and no peer may make memory grow.

Only the figures under "Measurements" were measured on this code. The other options below were
rejected by reasoning, and not built.

## Decisions

**The control event loop is the protocol thread.** A separate protocol thread would add two wake-ups to
every vote. A turn of the loop reads everything, flushes what that has sent, polls once and flushes again;
[pacing](pacing.md) says why one flush was not enough. The bulk loops do what grows with bytes: TLS,
hashing, bundle signatures and gRPC.

**Accepted connections change loop after their hello.** There is one peer port, and the traffic class is
known only inside TLS. A class byte before TLS would avoid the move, but let a stranger run handshakes
on the protocol thread. The dialling side does not wait for the answering hello, which saves a round
trip in a view change; the acceptor carries those early bytes across the move.

**A simultaneous open keeps both connections.** Choosing a winner needs either a round trip before the
first message or a drain protocol. Instead each side keeps sending on the connection that it started
with, and reads both. The price is one more idle socket after a rare race.

That leaves the question whether a new inbound connection is such a race, or comes from a restarted peer
for which the old connection is dead. An incarnation number in the hello misses a peer that only timed
out. The rule needs no field: a side abandons its own unfinished handshake when it adopts a
connection. So if the peer's hello on our connection arrived before the new one was even accepted, the
peer has lost ours, and we answer on the new one.

**The receiver acknowledges; the sender does not ping.** At 20,000 connections, a heartbeat each way
every second would cost about four cores. Ping and pong on unanswered data cost two messages, and the
ping waits behind the queue of a slow link, which then looks dead. Instead a side that has received
bytes and sent nothing for 2 s sends an empty frame. That is one message, none on an idle connection,
and a part of a frame counts as progress.

**Dead links are the kernel's job, slow peers the application's.** `TCP_USER_TIMEOUT` (3 s) does not
depend on the peer's CPU, so it can be short. The application's timeout (5 s) is longer, since closing
connections to an overloaded peer only adds handshakes to its load. The handshake timeout is 30 s for the
same reason. A partition during a handshake would then cost 30 s, so the kernel sends keepalives every
second until the hello, and every 60 s afterwards. Timeouts count ticks of the loop, so a replica that
resumes after a pause does not expire all its connections.

**Queues hold shared frames, and TLS gets 128 KiB at a time.** Writing a 4 MiB batch to 24 channels would
encrypt 96 MiB at once. The queues refer to the batch body that the replica already holds, and a
connection takes the next chunk when its socket has taken the last. Refusing messages at the total bound
would let stalled peers starve healthy ones, so the longest queue is cleared instead.

**Unfinished frames share one bound,** four times the read-ahead. Pausing connections at the bound would let
stalled frames block all others, and closing the largest would let many medium ones displace an honest
batch. The connection with the largest product of size and age is closed instead.

## Measurements

Two transports in one warm JVM over loopback, on a 32-core machine with a load average of 100 to 180
from other work, so the times are pessimistic. CPU covers both ends.

| What | Runs |
|---|---|
| Round trip of a 13 B control frame | 127, 120, 78 us |
| CPU per control message | 55, 51, 34 us |
| 200 KB bundles over one connection, decoded and verified | 475, 474, 490 MB/s |
| CPU per MB of those | 3.65, 3.64, 3.47 ms |
| From a peer listening again, after 2.5 s of refused dials, to its first message | 283, 327, 378, 147, 236, 536 ms |

A replica that has just started, on two cores with SerialGC, has 19 threads. Its start took 4.5 to 5.2 s
of CPU under that load, with no AOT cache and four members. The class-loading timeline shows no
dominant step: Jackson, the native cryptography, Netty, BoringSSL and gRPC take similar shares.

| Change to the start | Without | With | Kept |
|---|---|---|---|
| JKS instead of PKCS #12 for Netty's in-memory key store: CPU to build three contexts | 243, 266, 266 ms | 97, 115, 127 ms | Yes |
| `io.netty.jfr.enabled=false`: CPU of the whole start | 4.54, 5.15, 4.94 s | 4.55, 5.40, 4.40 s | No |

The key store's gain was invisible in the CPU of a whole start, which varied by more than a second.

The tests fail when the per-peer bound is removed, when a simultaneous open is treated as a restart, and
when a control connection verifies a message before it checks the traffic class.

## Congestion control

At a round trip of 320 ms, 0.1% loss and a 1,500 B MTU, one connection carried 0.4 MB/s with CUBIC and a lane's
4 MB/s with BBR, so striping was not built. BBR stalls for a round trip and 200 ms every 10 s, which lands in p99.

**Wrong guess.** We changed to BBR after three retransmissions. On 300 VMs with 0.01% loss, 9,795 of 15,902 busy
connections had changed after seven minutes. Inside a region, every retransmission that we looked at was a spurious
probe to a busy peer. The rule now also requires that CUBIC's window is too small. Its gain was not measured apart.

## A verifier beside each bulk loop

On two-core VMs at 120,000/s, the one bulk loop ran for 41% of the time and waited for a core for another 22%. Two
thirds of its work was verifying batches, and eleven of twelve batches are of other lanes. Each chunk of a relayed
batch, and each batch that a lane's vote depends on, waited for a turn of that loop.

We alternated on 48 such VMs, in 12 committees with a linger of 15 ms to give the signature load of 300 members.
The offer of 140,000/s is more than they sustain. Each run is 25 s, after 50 s from a cold start.

| Design, in order of the runs | Unanswered 12 s after the run | p50 | Longest gap | View changes in tier 2 | Mean cores |
|---|---|---|---|---|---|
| Verify on the bulk loop | 26% | 4.5 s | 3.9 s | 7 | 1.43 |
| Verifier thread | 0 | 1.9 s | 0.3 s | 1 | 1.65 |
| Verifier thread, chunks of 512 KiB | 24% | 2.3 s | 4.0 s | 1 | 1.64 |
| Verify on the bulk loop | 23% | 3.6 s | 5.0 s | 7 | 1.43 |
| Verifier thread | 0 | 2.9 s | 0.4 s | 1 | 1.59 |

We kept the verifier and chunks of 128 KiB. A full queue blocked the loop, until [each peer got its own
queue](peer-budgets.md).

## Connections in advance, and a peer that returns

Each replica dials the half of the members that follow it, five links a second. One owner per pair avoids simultaneous
opens, and the rate avoids a burst at the start. Labs with less than a core per replica skip it: 300 of them would hold
90,000 connections on one machine.

A peer that returned from a pause got the last 3 s of every lane, behind a gap that made those batches unusable. Once
one bulk frame has expired, the queue is now cleared at every tick until the peer is connected. Expiring all frames sooner
would also open gaps after short pauses, where the queue is exactly what the peer lacks. Neither gain was measured apart.
