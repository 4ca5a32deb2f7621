# Bug 72: the 5 s is missed after outages

**Found by** the project's own [fault runs](../docs/fault-results.md), and a model tester's power cut. **Open.**

**How it shows.** 14 simulated members in 2 lanes, with an eighth of the full load on an eighth of the CPU, are split for 10 s. Instructions of the worst second are saved 8.4 s after
the healing, and 4.8 s without the three busiest members (seed 1).

**Where the time goes,** in that run:

| From the healing | What happens |
|---|---|
| 0.4 to 0.7 s | Each of the three engines replaces its honest leader once, and the new leaders propose |
| Up to 2 s | The rate rises to twice the load |
| From then on | The busiest replica's CPU is saturated. The log saves 13 to 15 MB/s of an offered 6, so 60 MB of backlog take about 8 s. Duplicates are 1% |

A stream is ordered in sequence, so a busy member's new instruction waits for that member's backlog. Without the leader changes the run would still take over 7 s.
Meeting the bound needs a drain at over three times the load, or clients that refuse instructions during an outage instead of queueing them. Neither was attempted.
On slow links the time goes elsewhere: see [bug 56](bug-56-overload-feeds-itself.md), whose fix and attempts apply.

**Test.** `TimeBoundTest.instructionsAreSavedWithinFiveSecondsAfterASplit`, an expected failure.

**Not traced:** the seven simulator seeds, the cold JVMs after a power cut, and damage that is found only after a replica listens. Nothing was measured again on real machines.
