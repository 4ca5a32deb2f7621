# Bug 74: the packed lab is unreliable and late (partly open)

**Found by** the project's own measurements; see docs/reference/performance-one-machine.md.

**Cause of the failed starts,** from one start of 1,000 on `399b601d`:

1. The log committed as soon as a quorum ran, and four commits brought the replicas' clocks to full speed. Some JVMs had yet to start, and the machine was saturated.
2. Syncs took over 11.6 s, so replicas stopped voting, and both tiers changed leaders again and again. Open connections grew from 58,000 to 739,000 in 150 s.
3. Two leaders of tier 2 ran out of their 64 MiB of heap. One's dump had 16 MiB of lane statuses, 8 MiB of frames of a status's size, and 5 MiB of arrays of a relay plan's size.
4. The connections used up the memory. The machine answered no command for over half an hour, until the replicas were killed.

**Fix.** A replica of a packed start is not polled, and its clock stands, until all listen or a peer sends it a message. Tier 2's leader shares equal lane statuses.
`lab up` kills what it has started once less than 5 MiB for each replica is available.

94 replicas on three cores have the same share of a core. One run each, beside other work:

| | `lab up` | Log lines of new leaders | Dials | Open connections |
|---|---|---|---|---|
| Before | 329 s | 687 | 17,674 | 10,106 |
| After | 304 s | 0 | 5,889 | 5,320 |

With the fix, 1,000 started three times of three, in 227 to 238 s.

**Open.** 300 cold processes on 32 cores still collapse under a step to 1,000/s; [packed-machine.md](../packed-machine.md) has those attempts.
They also collapse under a ramp, which `2df30fc` survived in [three alternating pairs](../../docs/reference/performance-one-machine.md#300-processes). That is a regression, which [a later entry](bug-74-packed-lab-regression.md) traces.
In one more run, receipts fell to under 130 a second once the ramp passed about 300/s, and the replicas' logs had only 159 lines about new lane leaders.

**Tests.** `StartupClockTest`, `StatusTableTest` and `ResourceCheckTest` check the three parts alone. `PackedLabTest` is an expected failure for the latency. It needs a whole machine, so CI skips it.

**Cost.** One hash look-up for each lane of a status, on tier 2's leader; not measured.
