# What kept a packed lab down

**Problem.** After [the first fixes of bug 74](bugs/bug-74-packed-lab-regression.md), 300 processes still collapsed under a ramp to 1,000/s, and 100 needed 21 s after a power cut.

**Method.** One build with switches and counters, on a quiet guest with 32 vCPUs of AMD EPYC and the continental network. Each row is a single run with seed 1.
*Withheld* is the CPU time that the host took during the load. Two runs that gave no result are left out; their cause was not recorded.

## The ramp

| Switches | Withheld | Saved, of 29,903 | A lane's median commit in seconds 50 to 60 | Dials in those 10 s |
|---|---|---|---|---|
| None | 0% | 26,449 | 9.2 s | 32,364 |
| No hedge at all, by clients or replicas | 2 to 8% | 29,248 | 11.8 s | 941 |
| Clients, and intervals of up to 1.75 times the configured one | 0 to 1% | 26,689 | 12.0 s | 12,928 |
| Clients, and three further remedies | 1 to 4% | 5,599 | 9.9 s | 7,993 |
| Clients, and **one batch in flight** | 0% | All; p99 17 s | 5.1 s | 4,646 |
| All of these remedies | 2 to 7% | All; p99 38 s | 5.0 s | 3,890 |

*Clients* are the two changes to the SDK below. The three further remedies were no hedge budget on a busy replica, four times the least credit, and no smaller windows after a late commit.

**Wrong guess.** The first attempt blamed hedges and their handshakes. They multiply the dials, but without any hedge the commits were as late.

**Cause.** A lane's leader proposed in every interval, with up to six batches in flight. Each has a fixed cost on every replica, and at 30 instructions a second only a tenth of the machine is idle.
So a shortage of CPU lengthened the queue of rounds, and freed nothing.

| Kept | Why | Test |
|---|---|---|
| A packed lane has one batch in flight | Late rounds become fewer and larger | `ProposalPacerTest` |
| A client's limit on its replica's lag grows with the timeout | It was 0.5 s, where blocks are 0.9 s apart. That caused 417 of the first run's 424 hedges by clients | `PackedFailoverTest` |
| Only two rounds of a search are wide, and its interval grows with the timeout | After a power cut, 100 clients sent over 25,000 probes | `PackedFailoverTest` |
| The scrub starts 10 s after the catch-up, or 30 s after the start | It took 3.2 to 3.6 cores during the recovery from a power cut | `ScrubDelayTest` |

The first three tests failed without their fixes. The last tests a new class, and not its use by the server.

## Result, on `20720302`

Three runs. Those of 100 members at 500/s alternated with `2df30fc`, and saved everything. Nothing alternated with `45cf79e3`.

| Case | `2df30fc` | `20720302` |
|---|---|---|
| The ramp: saved | Not run | All, in each |
| The ramp: p99, s | | 26.7, 6.9, 16.1 |
| The split: longest wait, s | 3.8, 3.6, 3.5 | 4.5, 4.5, **5.1** |
| The power cut: longest wait, s | 16.4, 12.6, 14.5 | **24.4, 23.0, 25.9** |

**Cost.** The power cut may have become 2 to 4 s slower: it was 20.7 to 22.9 s in earlier runs, and 19.4 s in one with all changes but the single batch. Those did not alternate.
Two later runs without the single batch took 23.9 and 27.5 s, against 26.1 s with it, on a busier host. A client whose first 27 candidates fail now searches a quarter as fast.

## The power cut, still open

From the replicas' logs, in seconds after the last replica listens. The host was busier in these runs.

| Median replica | `2df30fc`, one run, 21.9 s | The five later runs, 23.9 to 29.4 s |
|---|---|---|
| Has executed its log again | 0 | 6 to 9 |
| Has recovered in tier 2 | 3 | 8 to 12 |
| Leaders that were replaced in the whole scenario | 12 | 25 to 30 |

The replicas now listen about 5 s earlier, so the wait is counted from an earlier moment. Their replay then shares a saturated machine with 8,000 handshakes and with the compilers, which take over eight cores.
Cold leaders then miss their timeouts until about second 18. Letting the single batch fill the whole window did not help: 29.4 and 25.8 s.

[The next attempt](packed-lab-restart.md) tried no dial and no view timer until a restarted replica has executed its log again, and the slow clock of `lab up` after a power cut. It kept neither.
