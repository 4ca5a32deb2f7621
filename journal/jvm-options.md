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

In a run of 630 s before this change, about 10 MB was promoted in each young collection, and a
full collection of 414 ms came after 303 s.

## The collector of a machine's only replica

An entry replica holds its member's unordered bundles, 40 MB or more at 150,000/s. They overflowed the serial collector's
survivor space of 25 MB, so each collection grew the heap into untouched pages. One run each, on 35 four-core VMs:

| Collector | Young generation, survivor space | Pauses of that replica | The busy generator's p99 |
|---|---|---|---|
| Serial | 256, 25 MiB | 65 to 160 ms, every 0.45 s | The client moved; 4.5 s |
| Serial | 512, 128 MiB | 11 to 18 ms, every 0.6 s | 1,069 ms |
| Parallel | 1,024, 170 MiB | 12 to 18 ms, every 1.6 s | 802 ms |
| ZGC | | Not read | Two lanes had a queue and the client moved; not traced to the collector |

The first row had 100,000/s from the other members, and the rest 50,000/s. Those three used the same CPU time, 1.22 cores, and
their leaders differed, so the survivor space is the only clear gain. We chose the parallel collector because it also touches the initial heap on
all cores. Its young generation is 768 MiB, so that `-Xmx1g` still starts. At 120,000/s a replica now pauses for 6 ms every 4 s,
instead of 11 ms every second.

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
