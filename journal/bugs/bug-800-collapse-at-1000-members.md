# Bug 800: at 1,000 members, each new leader of tier 2 is overloaded by its own remedies

**The collapse is [fixed](#the-fixes), but 992 members still [miss the target load](#the-second-cluster).** The sections before those two describe the code as it was.

**Found by** the first run of 992 members on real machines, at `8ef54e1f`: 40 lanes, continental delays, and 248 eight-core VMs with four
replicas and a user-space tunnel each. At 40,000/s the p50 was 1.5 s for 25 s. Tier 2 then changed its leader 19 times in 112 s, and a second run at
120,000/s saved 14%. Times below count from the start of the first run's load.

## Conclusion

**The machines probably caused the first stall. The product turned it into a collapse.** Two remedies for one late batch act for each lane and each member,
and go around the hubs. When all lanes are late together, as after any stall, each is a burst of up to 992 × 40 = 39,680 messages at the leader. That is eleven times the burst at 300 members.

1. A new leader has no fresh statuses. After 271 ms, `StatusProbe` takes every lane for blocked, and sends each lane's certificate to nearly every member. It repeats that every 542 ms.
2. The first block, its votes and the statuses wait behind those messages. `Proposer` repeats each uncertified block of 11 KB every 271 ms, without backoff, to everyone whose vote it has not read.
3. After 851 ms, every replica's `InclusionMonitor` sends the leader one certificate for each lane, and repeats that every 851 ms.
4. `LaneCertificates` keeps each sender's copies, and a poll scans all of them four times. A poll then takes 15 to 35 ms, and the protocol thread handles messages for only 4 ms between polls.
5. The leader's 2.7 s for a first commit end. Its successor starts at step 1, with every lane late.

| Claim | Confidence | Basis |
|---|---|---|
| This feedback sustained the collapse | High | The counters of all 13 failed leaders, and a reproduction in the simulator without steal or a tunnel |
| Step 1 starts it | Fairly high | Bounding only that step ends the simulated collapse. One seed |
| Step 4 is the cause of the long polls | Fairly high | A microbenchmark gives the same times. There is no profile of a real leader |
| The first leader missed the order deadline because batches reached a quorum late | Low | Circumstantial. A replica does not log why it sends a timeout vote |
| With the fixes, these machines would carry 120,000/s | Unlikely | See [the machines](#the-machines) |

## The leaders

Messages are totals of each process up to 112 s. The median replica sent 5,140 `LaneCommit` and received 5,048. The last column is how much later than the median replica the leader entered a later round.

| Round | Member | Start, s | Lasted, s | Steal, cores | Blocks certified | `LaneCommit` sent | `LaneCommit` received | `Propose` sent directly | Late by, s |
|---|---|---|---|---|---|---|---|---|---|
| **3** | 300 | -49 | 76.5 | 0.0 | 521 | 9,697 | 47,036 | 152,552 | 0.0 |
| 4 | 621 | 27.5 | 2.8 | 1.2 | 0 | 99,393 | 107,184 | 1,978 | 1.0 |
| 5 | 729 | 30.3 | 3.0 | 1.3 | 6 | 41,385 | 32,691 | 11,919 | 2.8 |
| 6 | 714 | 33.3 | 3.0 | 0.7 | 0 | 61,573 | 94,908 | 13,645 | 3.3 |
| 7 | 409 | 36.3 | 2.8 | 1.2 | 0 | 26,416 | 85,649 | 7,662 | 0.6 |
| 8 | 365 | 39.1 | 3.7 | 0.1 | 6 | 29,977 | 36,728 | 6,446 | 0.3 |
| 9 | 348 | 42.8 | 8.2 | 1.3 | 1 | 96,102 | 225,414 | 22,595 | 0.7 |
| 10 | 712 | 51.0 | 4.0 | 0.0 | 7 | 20,631 | 47,103 | 7,143 | 1.0 |
| **11** | 577 | 55.0 | 28.4 | 0.8 | 226 | 6,784 | 18,344 | 37,237 | 0.9 |
| 12 | 205 | 83.5 | 3.0 | 1.6 | 1 | 43,596 | 92,398 | 12,903 | 2.7 |
| 13 | 276 | 86.4 | 3.5 | 0.7 | 1 | 61,631 | 70,264 | 13,703 | 1.9 |
| 14 | 234 | 89.9 | 3.4 | 1.1 | 2 | 57,259 | 46,938 | 9,804 | 2.6 |
| 15 | 908 | 93.3 | 3.0 | 1.6 | 0 | 276,797 | 77,687 | 0 | 15.9 |
| 16 | 490 | 96.3 | 5.5 | 2.4 | 0 | 146,239 | 87,105 | 32,081 | 8.6 |
| 17 | 84 | 101.7 | 8.2 | 2.5 | 0 | 72,171 | 105,770 | 0 | 1.1 |

- The leaders of rounds 8 and 10 failed without steal. Round 11 began 10 s after the load had ended, and lasted until the next run's ramp.
- Member 908 never built a block, and sent 277,000 certificates. The probe does not wait for a view certificate, and went on until that member learned of the next round.
- Five of the 13 fell so far behind in their turn that they then installed a snapshot.

The protocol thread was the limit, and not the VM. These are the 10 s between two scrapes, from 33 s and from 102 s:

| Replica | Polls | Time in polls | Mean poll | Messages sent | Messages received | Idle cores of its VM |
|---|---|---|---|---|---|---|
| Median, first run | 2,368 | 1.9 s | 0.8 ms | 8,364 | 5,109 | 2.3 |
| 714 | 381 | 6.3 s | 17 ms | 82,545 | 106,593 | 1.9 |
| The three others on its VM | 2,064 to 2,361 | 2.1 s | 0.9 ms | | | |
| 409 | 389 | 5.8 s | 15 ms | 65,272 | 72,097 | 1.4 |
| Median, second run | 2,044 | 1.2 s | 0.6 ms | 3,308 | 2,543 | 4.1 |
| 490 | 296 | 6.2 s | 21 ms | 60,138 | 65,521 | 1.7 |
| 84 | 316 | 6.8 s | 22 ms | 53,760 | 117,081 | 1.7 |
| 908 | 223 | 7.9 s | 35 ms | | | |

A microbenchmark polled all lanes after each had changed. The figures are CPU time: the range of three alternating runs' medians, on a busy 32-core machine.

| Senders, lanes, certificates of each sender in a lane | As it is | Searching only distinct certificates |
|---|---|---|
| 120, 12, 3 | 0.3 to 0.4 ms | 0.02 to 0.03 ms |
| 300, 12, 3 | 0.7 to 1.5 ms | 0.01 to 0.02 ms |
| 992, 40, 1 | 6.6 to 9.1 ms | 0.04 to 0.05 ms |
| 992, 40, 2 | 12.9 to 26.5 ms | 0.03 to 0.04 ms |

## The machines

| Steal in cores, from 33 to 43 s | VMs | Idle cores | Replicas' cores | Mean round trip between protocol threads |
|---|---|---|---|---|
| Below 0.5 | 73 | 3.6 | 3.2 | 299 ms |
| 0.5 to 1.5 | 102 | 2.3 | 3.6 | 322 ms |
| 1.5 to 3 | 53 | 1.5 | 3.6 | 422 ms |
| Above 3 | 20 | 0.8 | 3.0 | 1,286 ms |

- **About 8% of the members were effectively faulty,** far below a third. Of 14,758 logged losses of a connection in the first 27 s, 96% had an end on those 20 VMs. At 33 s, 61 replicas on 17 VMs were over 16 blocks behind.
- **The tunnel** and everything else outside the replicas took about one core of a VM. The median VM carried 100 MB/s in and out together, and the busiest 173. In the second run the median was 39, so bandwidth did not sustain the collapse. Packet loss was not recorded.
- **There was little headroom.** A replica used 0.87 core while 40,000/s were offered and about 22,000/s ordered, in a JVM that was 100 s old. Steal and the tunnel leave it about 1.5. At 120 members a replica used 1.2 to 1.7 cores at full load.
- **Missing connections** are not the cause. Members 348 and 276 had over 2,100 descriptors, about a full mesh, and failed like the others.
- **Fetches and hedges** are not either. Up to 33 s the median replica received 1.19 bytes of batches for each ordered byte, including those still unordered, and had hedged no stream.
- **Lanes' leaders** were not replaced for their own steal: its median was 0.85 core, as for all VMs. Those 48 changes of the first run were not traced. Twelve came by 28 s, five of them in lane 20.

**The first stall.** Member 300 had no steal, and all its first rounds took less than 384 ms. But 7% of the lanes' certificates waited over 1 s for a block, and the order deadline is 1,394 ms.
It sent few probes and received about 40,000 reminders. Lost connections to the 20 VMs, whose replicas relay like any others, rose about tenfold between 0 and 20 s.
It also sent each block directly to 292 members on average, and received 840 MB of statuses and hubs' reports, against 500 MB of batches. A status of 40 lanes has 3.2 KB.

## Reproduction

The prediction of a p99 of 1.0 s was for no fault, and for the default of 400 MB/s, which stands for four warm cores. By the same cost model, the median real replica did about 40 MB/s
with 0.87 core, and a leader could have had about three cores. With that capacity, the simulator collapses without any new model:

```sh
TIERLOG_JAVA_OPTIONS='-Xmx15g -Xmn2g' ./tierlog simulate load --members 992 --committees 40 --load-mb-s 16 \
  --capacity-mb-s 150 --fault pause:top_leader --warm-up-s 2 --duration-s 8 --recovery-s 0 --details
```

These runs are of `b17b0746` with seed 1, and with temporary counters. Each was stopped early, for lack of time or heap, so none has a latency figure.

| Variant | Blocks in each second after the pause | Successors deposed | Most `LaneCommit` that a successor sent, and was sent, in a second | Its greatest CPU backlog |
|---|---|---|---|---|
| Unchanged, 400 MB/s | 1, 8 | 0 | Under 700 | 0.02 s |
| Unchanged, 150 MB/s | 1, 0, 0, 0, 0 | 1, and the next was overloaded | 31,480 and 28,169 | 4.4 s |
| Fix 1 alone | 1, 2, 8, 9, 9 | 0 | 546 and 355 | 0 |
| Fix 2 alone, with the model of polls below | 1, 0, 0, 0, 0 | 1, and the next was overloaded | Over 16,000 and 26,000 | 4.9 s |
| Fix 3 alone | 1, 0, 0, 0, 0, 4 | 2 | 33,640 and 1,298 | 2.3 s |
| Fixes 1, 2 and 3 | 1, 3, 8, 8 | 0 | 528 and 298 | 0.14 s |

One complete run with fixes 1 and 2 saved everything. Its p99 was 2.4 s in the worst second, and about 1.0 s after the recovery.

**Wrong guess.** We expected to need a model of step 4, since the simulator charges nothing for a poll. With 80 ns for each scanned certificate and 280 messages between polls, the
leader's backlog was 5.1 s instead of 4.4 s, and the outcome the same. The simulated leader is bound by its cost for each message, and the real one mostly by its polls, so a real cluster may need both fixes.

## What the first leader's counters show

A second reading of member 300's counters answered three questions.

**Why did it send each block directly to 292 members?** It received 116,593 direct votes for 521 blocks, 224 for each, so retransmissions were the smaller part. It also
sent about 31 broadcasts to hubs for each proposal or announcement, so few groups lacked a hub. The direct routes were thus those of single members, which one pause of
the member or of its hub had made direct for up to 54 s. *Wrong guesses:* that hubs were dropped with a long backoff, and that a retransmission overtook the hubs' copies of younger blocks.

**Why 840 MB of statuses?** Those direct members sent 138,049 full statuses, 448 MB. The hubs' 65,729 reports were the other 397 MB.

**Why did it miss the order deadline?** Probably because it lacked batches itself. It sent 549 requests for batches, and the three replicas beside it 54 to 77. It probed 13 times at most, and it probes
only for batches that it holds. Of 10,160 certificates, 262 waited over 2 s for a block. A replica waited up to three repair delays for a relay parent that was still delivering, and each
could grow eightfold, to 5.3 s in all. With 8% of the relays slow, nearly every leader has such a parent in one of 40 lanes. This is circumstantial too: a leader also learns of commits sooner than others do.

## The fixes

Commits `67f7c0dd` and `1a608c6d`:

| Change | Test |
|---|---|
| A probe announces one lane, and waits for the view's first certificate | `HubTest.aProbeAnnouncesOneLane`, for the first half |
| A replica sends two reminders in a period: for the lane that its id selects, and for one other. One alone would have made a second late lane wait past the deadline | `HubTest.theLeadersMessagesInAStallDoNotGrowWithTheLaneCount` |
| Repeated proposals back off | The same |
| A replica sends one status before a view's first proposal | `HubTest.aMemberSendsOneStatusBeforeTheFirstProposalOfAView` |
| A member returns to its hub after four timeouts, and four times later after each further bypass | `HubTableTest.aMemberReturnsToItsHubAndLaterAfterEachFurtherBypass` |
| A leader with hubs fetches after one repair delay | `LaneRepairTest.anUrgentRepairIgnoresALengthenedDelay` |
| The order deadline covers two fan-outs: 2,735 ms instead of 1,394 at 992 members, and 38 ms more at 300. A censoring leader gains as much | `TimingTest` |
| A lane searches only distinct certificates | `LaneCertificatesTest` |
| It keeps one from each sender outside its committee, and a forger is ignored in all lanes. Otherwise 330 liars could cost a pairing in each of 40 lanes, 18 s in all | Two tests in `LaneRepairTest` |
| A replica logs the cause of each timeout vote | `PacemakerTest.theCauseOfARepeatedTimeoutVoteIsReportedOnce` |

**Not built: shorter statuses.** A status still has 80 B for each lane. Through hubs that was 5 MB/s at the leader, a tenth of the target's log, and a shorter one needs a new message format.
Only hubs that merge their groups' statuses would remove the product of lanes and members.

The changes were simulated only together, each case once:

| Simulation | Result |
|---|---|
| The command above, with `--duration-s 6` | The first successor stays. Blocks in each second: 1, 4, 9, 9, 8. Everything is saved. The p99 is 2.4 s for the second before the pause, and 1.0 s from the third second on |
| The same cluster without that fault. 8% of the machines have 60 MB/s, and pause for up to 0.9 s about every 1.2 s | The p99 is 1.2 to 1.7 s in each second. Tier 2 keeps its leader, which sends a block directly to 40 to 210 members. Four lanes change theirs. The old code was not run |
| `--members 120 --committees 12 --load-mb-s 16 --capacity-mb-s 100 --fault overload_2x`, in case the leader's early fetches feed an overload | A goodput of 30 MB/s against 31 before, and 10% of duplicates in both |

## What the fixes cost against liars

They made a withholding third about 0.2 s more expensive. These are the worst second's p99 in ms of
`simulate load --members 120 --committees 6 --load-mb-s 12 --warm-up-s 3 --duration-s 12 --recovery-s 0 --fault withhold_data:even`:

| Build | Seed 1 | 2 | 3 | 4 | Mean |
|---|---|---|---|---|---|
| Before the fixes | 1,469 | 1,361 | 1,592 | 1,959 | 1,595 |
| With them | 1,889 | 1,443 | 1,903 | 2,023 | 1,815 |
| `bbc26c39`, with other changes too | 1,760 | 1,548 | 1,979 | 2,245 | 1,883 |
| That, with no backoff beyond the fan-out time, and early returns only above 100 direct members | 2,018 | 1,365 | 1,618 | 2,137 | 1,785 |

The last row is the commit "Try the proposal backoff and early hub returns only at large sizes". It was reverted, because its gain is within the spread of the seeds. The probe of a single
lane is the other suspect, and was not measured alone. On seed 1, `claim_hubs` went from 1,429 to 1,338 and `censor` from 2,281 to 1,789 between the first and third rows.

On 120 machines at `a2651b43`, the same lie cost a p99 of 7.2 s, against 2.0 s in an earlier run. Tier 2 replaced six leaders in 7 s. Four were liars. Of the two correct ones, one had a late commit
and one missed the order deadline, as the logged causes show. The backoff and the single probe may have contributed to those two, which is not proven.

## The second cluster

Commit `66730b53` ran on 248 such VMs, with `round_trip_ms` 251 instead of 154, because round trips between the first cluster's protocol threads had been about 300 ms.
That lengthens every timeout, so the gains below belong to the fixes and to that parameter together. Each step was measured for 11 to 15 s.

| Offered | Saved within 20 s of the end | p50, p99 | Leaders replaced: tier 2, lanes | A lane's first round | Mean round trip to a region |
|---|---|---|---|---|---|
| 10,000/s | All | 0.97 s, 1.5 s | 0, 0 | 86 ms | 39 to 68 ms |
| 35,000/s (one generator of eight missed its start) | All | 1.1 to 1.3 s, 1.5 to 1.8 s, by generator | 0, at least 1 | 117 ms | 50 to 182 ms |
| 80,000/s | All | 9.7 s, 20 s | 4, 15 | 367 ms | 202 to 291 ms |
| 120,000/s | 99.4%, against 14% before | 14 s, 29 s | 6, 54 | 466 ms | 208 to 523 ms |

**The target, a p99 of 2 s at 120,000/s, is missed.** The cluster carried about 50,000 to 70,000/s.

- **The collapse did not recur.** The longest gap between commits was 0.6 s at 80,000/s and 1.7 s at 120,000/s, and the backlog drained.
- **The limit is probably the machines' or their tunnels' throughput.** A lane's first round involves 25 members and not tier 2, and it tripled. The p99 of round trips between replicas was
  over 2 s. The mean protocol thread spent 0.24 s of each second in polls at 35,000, 80,000 and 120,000/s alike. The simulator's cost model, at 1.5 usable cores of the first cluster's speed, gives about 58,000/s.
- **An overload of that size still replaces correct leaders,** which costs further throughput.
- **Not shown:** whether CPU or the tunnel was the limit, the load of tier 2's leader, and why those leaders were replaced. The replicas' logs and metrics exceeded the size of a fetch and were lost, and with them
  the causes of the timeout votes. Nor is it shown that the default round trip would have held.

One cost grows with the lanes on every replica. A voter took 26 ms to verify a block's 40 lane certificates, on its protocol thread, and the leader 35 to 56 ms to build a block.
Fewer and larger committees would reduce that, and were not tried.

## The logged causes on 300 machines

At `0f416dd6`, with default parameters, two correct leaders of tier 2 were replaced without any fault. Both had missed the order deadline for a single lane, which 250 and 297 replicas named within one second.

- One was at 400,000/s, where the median replica used 1.6 cores and p99 was 5.8 s. It was not traced further.
- The other was at the start of an epoch, 1.5 s after the boundary, while the load rose to 120,000/s. That leader had sent no probe, so it probably lacked the batch itself. It had sent 88 requests for batches, and three other replicas 1 to 5.

The second case supports the explanation of the first stall above, and shows that an earlier fetch is not always enough. Why those fetches were slow is unknown; new connections after the boundary are a guess.
Each replacement ended after one view change. **Not fixed.** Having each lane's leader push its batches to tier 2's leader would remove the dependence on one relay parent, and was not tried.

## Open: the target load

`ThousandMembersTest` is expected to fail, and runs only with `-Dsimulation.large=true`. It gives 992 simulated machines the 72 MB/s that 1.5 of those cores stand for.
At 120,000/s the worst p99 was 6.0 s, in one run of five minutes. With 150 MB/s, one short run had 1.9 s. The test shows the missing capacity under the cost model, and asserts nothing about deposed leaders.
