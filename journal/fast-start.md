# A faster restart

## Problem

The backlog of a 3 s power cut must be gone 5 s after the replicas listen. [The previous attempt](warm-start.md) blamed compilation.
This is the timeline of one cut of `691023c9`, on 120 four-core machines at 120,000/s, from the return of power:

| After | Event |
|---|---|
| 1.4 s | The median replica has opened its store |
| 2.2 s | A quorum listens; the last replica does after 4.5 s |
| 2.7 s | A quorum has executed its log again |
| 3.3 s | A quorum has resumed by the roll call, and is in the new view |
| About 6 s | The first receipts |
| 12.5 s | The last receipt that took over 2 s |

So the start is the smallest part. With four local replicas, a trace of each batch showed the rest. Cold replicas needed 250 ms for a
certificate and up to 1.1 s for an order, so the leader's order rate *fell*, and it took 3.5 s to reach five times the load. The replicas
were a third idle meanwhile. Every client also moved to the first active replica, and back a second later.
The simulator, whose code is never cold, reaches 3.5 times the load in its first second, and shows none of this.

## What is kept

A profile of the start found work that no replica needs:

| Work | Change |
|---|---|
| Two providers' jars are signed, so the cache omitted their classes, and each start verified them | `ReplicaJars` removes the signatures from a lab's or a tarball's copies |
| Each start unpacked over 10 MB of native libraries | They are unpacked once, and all replicas of a host share their pages |
| Service look-ups opened the gateway's jars, with 33,000 entries | They are not on a replica's class path. With the first change, the live heap falls from 25.5 to 19.3 MB |
| The client listener parsed the JDK's root certificates | It has an empty trust manager |
| The tarball's cache lacked the command line's classes | The training runs `tierlog start` |
| The leader rotation took quadratic time | Two sorts: 19 instead of 84 samples of 1 ms, for 1,000 members |

These were measured only together, on four cores of a busy machine. One replica with the cache listens after 0.64 to 0.81 s (three runs) instead
of 1.29 s (one run), and has then used 1.6 to 2.0 s of CPU instead of 3.0 s.

Three further changes are kept on reasoning alone, since their effect is below the noise of one machine:

- A restarted replica opens bulk connections to its committee, its relay parents and the lanes' next leaders during the roll call.
- The scrub starts after 10 s. It had taken a tenth of a core in the first seconds.
- The code cache's growth causes a full collection at 60% instead of 15%.

## What failed: later optimisation

The JVM optimises a method with a cached profile at its first notification, after 2,048 calls. We estimated that a compilation pays only after
about 100,000, and raised `Tier2InvokeNotifyFreqLog`, with the thresholds for loops and for the interpreter (`7611d31d`, `708da122`).
With 16, the first 11 s after a cut had 313 such compilations instead of 1,318, in 0.7 s instead of 2.6 s. **The backlog did not shrink:** 4.2 s against 3.7 s,
in one run each, where other runs ranged from 4.9 to 9.9 s.

We measured the cost only afterwards. Half of a lab of eight ran with each setting, at 4,000/s on four cores. Values are the followers' mean CPU in ms/s, of the
other threads plus the compilers:

| Seconds of load | Default | 16 | Default | 13 |
|---|---|---|---|---|
| 0 to 10 | 202 + 186 | 214 + 54 | 186 + 188 | 211 + 91 |
| 10 to 30 | 230 + 156 | 297 + 51 | 250 + 180 | 278 + 91 |
| 30 to 60 | 259 + 52 | 330 + 45 | 305 + 59 | 345 + 90 |
| From 60 to about 90 | 325 + 33 | 376 + 27 | 327 + 38 | 365 + 43 |

The protocol's profile is flat, so thousands of lukewarm methods add up. The defaults are back (`8a3c26b1`). A threshold that is high only for
the first seconds would have both gains, but the JVM cannot change it while it runs.

## Result

**The 5 s is still missed.** One run of 28 replicas on 32 cores at 20,000/s, with the higher thresholds and on a busy host, had its first receipt 2.7 s after
all listened. It then saved 3,000, 5,000, 9,000, 11,000 and 19,000 instructions in successive seconds, and needed 22 s. That lab had run for only 14 s before the cut.

At 120,000/s, a backlog of about 7 s must clear in the 3.5 s after the view change. That is three times the load, which is near the capacity of warm replicas.
