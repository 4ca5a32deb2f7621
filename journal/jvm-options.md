# The replicas' JVM options

## With cores of its own

**Problem.** In the first profile of `bench ingest`, compilation was 40% of the first 20 s. On two-core
machines under overload, C2 still took 0.27 to 0.44 core after 80 s, and a growing heap caused young
pauses of up to 670 ms, because the first write to a page is slow in a VM.

`bench ingest --cores 2 --rate 120000 --bundle-instructions 20`, seconds 12 to 32. The four variants ran
once, at the same time, on a guest with a load average of 50. CPU µs per instruction.

| Variant | C2 | Bulk thread | Total | Longest young pause, ms |
|---|---|---|---|---|
| Defaults | 3.60 | 4.30 | 12.45 | 265 |
| Fixed and pretouched heap, no uncommon traps | 4.23 | 4.81 | 14.76 | 73 |
| Fixed and pretouched heap, less inlining | 1.24 | 4.87 | 10.87 | 76 |
| All three (kept) | 1.47 | 4.82 | 11.19 | 75 |

Less inlining is the whole gain here, and costs about 0.5 µs on the bulk thread. The trap limits gain
nothing on this steady path. They are kept because the two-core machines, which deoptimised under
overload, were measured with them (C2 0.06 core); they were not measured apart there.

Not solved: in a run of 630 s before this change, about 10 MB was promoted in each young collection, and a
full collection of 414 ms came after 303 s. No other collector was compared.

## With shared cores

C1 only now starts above one replica a core, because cold JVMs starve their neighbours.

`packed-machine.md` rejected lower compile thresholds for their cost at the start. Measured after the
start, they gain a quarter. Three labs of 8 replicas ran at the same time, with intervals of 640 ms and
300/s; CPU ms per second and replica, seconds 32 to 42, one run on a busy guest:

| `CompileThresholdScaling` | Total | Of it C1 |
|---|---|---|
| 1 | 115 | 12.1 |
| **0.1** | 86 | 2.7 |
| 0.02 | 88 | 0.8 |

The price: `lab up` of 1,000 replicas went from 270 s on 32 cores to 330 s on 29. The p99 of 300 replicas at
1,000/s did not change, since the intervals set it.
