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

## With the guides run from the tarball

`./tierlog test` from a clean tree, without the model check, pinned to two cores of a guest with a load average of 17 to 60. Other work
could use the same cores, and each row is one run.

| State | Wall | CPU |
|---|---|---|
| The guides on the test class path, with a stub as the next build | 950 s | about 1,300 s |
| The guides from the tarball, more simulations, and the changes below | 985 s | 1,550 s |
| That, with concurrent classes in `client` and `gateway` (not kept: `lab` started only 5 s earlier) | 963 s | 1,556 s |

This misses 900 s. Of the CPU time, `lab` takes 510 to 550 s, the two guides about 350 s, and Maven with the static checks 180 s.

- `cli` runs its classes concurrently, and no longer has the operator's guide: 74 s instead of 172 s.
- A fixed young generation and compact headers cut four simulation classes from 281 to 244 CPU seconds. The growing heap had cost 41 s of page faults.
- The tests train the tarball's cache with 100 transfers in each phase: 16 s instead of 64 s.
- Only the first use of each block of the operator's guide starts a JVM.
- Another collector for Maven gained 6%, and the replica's cache gained client commands no CPU time. Neither was kept.

A fifth of the two cores is still unused. Running the simulations at low priority beside the modules that follow `lab` would use it, but Maven
finishes a module's tests before it starts a dependent module. That was not tried.

## One queue of jobs, on 32 cores

By release 0.5.0 `.ci/run` took 42 to 47 minutes, and kept about four cores busy. Maven tests a module before it compiles the next, twelve modules lie in series, and three of them used one thread.

| Option | Verdict |
|---|---|
| More Surefire forks in each module | No. The time would still be the sum of each module's longest class, about 18 minutes by estimate |
| One module that runs every other's test jar | No. Tests rely on their module's directory and class path |
| **Maven only compiles; `tests/run` starts JUnit's console launcher** | **Taken.** The time is that of the longest job |

Real-time classes get a JVM each, so that one's collector pauses no other's replicas. The simulations share one, since compiling them takes nearly half of their CPU time: 95 of 196 s in three classes.
A profile of those showed no hot spot above 5%.

- All test clusters listened on 127.0.0.2, and chose ports by binding and closing them. That races between JVMs, so each now draws its own loopback address.
- Four classes of `cli` run their methods concurrently. `RetentionCommandsTest` fell from 469 to 189 s, and `GovernanceCommandsTest` from 331 to 118 s.
- The simulations' heap grew to 28 GiB, and now has a limit.
- The tests take 128 CPU minutes, of which the simulations have 34 and the guides 24. The first run took 14 minutes beside other work, at a load average of over 100. No real-time test failed for that.
- The longest job is `ReleasedUpgradeTest`, at about 9 minutes. It builds four releases, and upgrades through each.

**The simulations at the latest version.** Eight of 766 cases failed when they left version 4. Six expected a jar to execute the ledger's bundles, and one a second recovery plan; version 5 had changed both on purpose.
The eighth was [bug 1600](bugs/bug-1600-second-round-delays-horizon.md). All 25 planted bugs were still caught.
