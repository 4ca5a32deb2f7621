# Restarting cold replicas

## Problem

The backlog of a 3 s power cut took about 10 s to clear after the replicas listened. [An earlier trace](power-cut.md) had four cores for
each replica. The lab has one, and had no ahead-of-time cache at 28 replicas.

## Where the CPU goes

Four replicas and the load generator shared four cores of a busy machine, at 10,000/s. **One run each**, so only large differences count. CPU is that of
one replica, from its start until the load ended. All rows have the cache.

| JVM options | C1, s | C2, s | All, s | Backlog after listening, s |
|---|---|---|---|---|
| Default, twice | 2.3, 2.3 | 4.1, 4.2 | 12.1, 13.3 | 10.4, 9.9 |
| No replay of method profiles | 2.2 | 2.7 | 12.0 | 9.6 |
| Also C2's thresholds five times as high | 2.3 | 1.3 | 11.5 | 9.3 |
| Compiler threads at nice 10 | 3.3 | 2.9 | 19.8 | 15.0 |
| `AOTCompileEagerly` | 8.8 | 4.6 | 23.6 | 19.9 |
| C1 only, with native hashing | 2.2 | | 9.1 | 6.6 |

Compilation is half of the CPU time. JDK 25's cache holds classes and profiles but no compiled methods, so it moves that work and does not remove it. No option was adopted. C1 alone would win this
benchmark, but gives up the optimising compiler for the life of the process, and a lab that used it would no longer measure the product.

## What changed

- **Labs of 24 or more replicas with a core each build the cache,** as the tarball does. At 20,000/s replicas listened after 4.6 s instead of 7.3 and 7.8 s.
  The backlog after that took 11.3 and 11.5 s instead of 11.7 and 12.7 s.
- **A restarted validator's timer lasts three times as long, for eight timeouts.** Cold validators had deposed three or four lane leaders in a row, and nearly nothing was saved for 4 s.
  One replica's log showed 8 to 11 changes of leader after a cut before, at 20,000/s, and 4 or 5 after, at 10,000/s. Two of them are the resignations.
  The cost is that a liar that leads right after a power cut holds out for 2.1 s instead of 0.7.

## Result

**The 5 s is still missed.** In one run of `318631ba` with 28 replicas on 32 cores at 10,000/s, the longest wait was 10.4 s after a power cut and 3.4 s after a split. `2df30fc` had
8.8 to 10.0 s and 2.3 s in earlier runs, so neither change shows a gain there, and the split may have become slower. The run used 16 cores on average. Separate machines were not measured.
