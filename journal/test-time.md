# The time of `.ci/run`

CI took 897 s of its 900 s. On two cores of an AMD EPYC guest that other work shared, the same script took 765 s and
1,252 CPU seconds, so the cores were already 82% busy: concurrency alone could not gain much. On 32 cores it took
663 s, because each module's tests ran in one thread, and each module waits for those that it depends on.

Much of the CPU time was the optimising compiler's. Each figure is one run of `KnownFailureTest`, `HubTest` and
`SnapshotTest` in one JVM, on two cores.

| Test JVM | Wall | CPU |
|---|---|---|
| Default (G1) | 75 s | 137 s |
| Parallel collector, 2 GiB initial heap, huge pages | 67 s | 126 s |
| That, with the replicas' [inlining limits](jvm-options.md) | 56 s | 80 s |
| That, with C1 only | 120 s | 123 s |

The tests now use the third row, with 1 GiB. In addition, and not measured one by one:

- Maven itself uses C1 only.
- `core`, `storage` and `lab` run their tests on one thread per core, four at most. Threads share compiled code,
  which forks would not. Tests that use real time are `@Isolated`.
- The model check runs beside the tests, at the lowest priority.

| Two cores, one run each | Wall | CPU |
|---|---|---|
| Before | 765 s | 1,252 s |
| After, with eight more tests | 622 s | 1,070 s |

The largest remaining part is `cli`, 230 s, whose tests start real replica processes. They stay sequential, so that
one cluster does not starve another on two cores.
