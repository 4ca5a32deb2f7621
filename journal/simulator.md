# The simulator, and the protocol bugs that it found

## Design

The engine and the core had never run. The simulator replaces only the shell, and keeps the real
store: a model store would be faster, but would hide what a power cut does to recovery.

- **Hooks.** Lying replicas use `ServerHooks`, so one liar can run in the simulator and in real processes.
- **Own votes.** A leader's share never travels alone. It counts as sent when its certificate first leaves.
- **Cost.** A profile of 500 seeds had no hot spot: polls took 38%, message handling 15%, syncs 9%
  and the scheduler 1%. A multicast is decoded once for all receivers.

## Bugs

A seed reproduces its bug only on the commit before the fix, since any change of messages shifts the run.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| any | Exception at the first commit | `contains(null)` on an immutable list in `NoncePool` | Test for null first |
| 156, 259 | After message loss, a stream advanced by one bundle per second | A repeated bundle moved to the end of the leader's queue. Escalated copies put the first bundle behind its successors, which were dropped as gaps | Serve each stream by sequence |
| 329, 478, 995 | An entry replica never resent a lost bundle | Fields that start at 0, and differences from `Long.MAX_VALUE`, assumed a monotonic clock that is not negative | `StepClock` counts from its creation |
| 428 | A replica never became active while the others committed | It had entered view (4, 0), whose candidate failed, and the others went on in (4, 1). It rejected that leader for ever | It reports the conflict, and the leader resigns |
| 188 | 5.7 s to recover | Replicas resumed from disk, committed a boundary below their nonces, and waited two more timeouts in the new epoch | Resuming from a trusted disk carries over |
| 2101, 2533 | Nearly every validator broadcast `NewView` after a restart of all | The candidates' waits had run out while they were recovering | Wait from the time of resuming. A restarted leader resigns, and an epoch's first timeout has two round trips added instead of a whole timeout |
| 663, 1539 | 6.3 and 6.9 s to recover with 96 KiB instructions | Former entry replicas filled the window with duplicates, and each refusal resent the whole backlog | The leader drops what it has admitted (663: 2.2 s; 1539: 6.7 s). Backlogs go in bursts (1539: 4.5 s) |
| 10985 | 6.0 s to recover | Validators in a lower view ignored a resignation. A slow boundary was followed at once by another | Count a resignation of any higher view of the round. An epoch's first block cannot end it |

With snapshots, seed 181 never finished its backfill. After a lost batch, the request skipped as many
batches as were stored in all lanes, and so skipped the lost one too. It now skips only those before
the first missing one.

For seed 428, letting the stranded validator return to the lower view looked safe once that view has
a commit above everything it answered, but it needs more durable state and breaks the rule that a
view is left for good. Following without voting would silently cost fault tolerance. Resignation
changes no safety rule.

## Mistakes in the checks

- The final check of saved instructions failed 30 of the first 300 seeds. It demanded runs that were
  saved after the replica had caught up. It now covers the runs below the replica's own log size.
- Seed 3126 had two votes for one view and height from a rolled-back disk. Such a replica counts
  toward f until its nonce commits, so the invariant now excuses exactly that period.
- To fill lane windows cheaply, every run first used the smallest one, 8 MiB, where production gives
  a single lane 96 MiB. Ten of 8,000 seeds then missed the bound (by up to 8 s), all with a backlog of
  96 KiB instructions that was several windows long. All ten pass with the production window, which
  is now the default, and runs with the smallest window submit 24 KiB. The limit is real: a new
  instruction waits behind its stream's backlog, so 5 s holds only if the lane can order that in time.

## The campaign with liars

The first 52,000 seeds with liars had five causes in the product, and none forked or lost anything.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 19431 | Tier 2 stalled for good, one vote short | A replica needed a batch of a lane that liars owned. Each answered with new, useless batches, which counted as progress, so it never asked outside the committee | Ask one random member each timeout while a pull lasts |
| 5622, 22630, 37878 | A stream advanced by one bundle a second | The entry replica's bundles did not reach the leader. The escalated one did, which satisfied the members and the client | With no healthy lane left, also send through a member. Ending that when the stream moves was wrong (57843): the escalated bundle makes its lane look healthy again. It lasts four timeouts |
| 18086, 22864 | A censor led the only lane for good | Any wait for tier 2 excused it, and tier 2's leader was slow on purpose | Only an unordered batch of that member, or congestion, excuses it |
| 16518, 25903 | 6 to 12 s to recover with a backlog | One stream filled its member's share of the queue, and each refusal halved what its sibling kept in flight. With dead replicas, ordering takes 850 ms, more than the window's target of 802 ms, so the window stayed at its floor: 2.4 MB/s | Streams share like members. The floor is 4 MiB |
| 54322 | An honest leader was reported | A stored block named a state that a snapshot had skipped | Such a block is not judged |

Among runs with the smallest window, 10 of 755 were late with the streams' share alone, and 3 of 920
with the higher floor too. The share was not measured by itself. The window still cannot grow while
the delay without queueing exceeds its target. A target that follows the lowest observed delay would
ratchet upward under overload, and was not tried.

Two kinds of failure were the checks' own:

- `AllReplicasRecover` sampled the committed height again for each replica, so 300 healthy replicas
  used up its 21 s. It now samples twice, and demands that all are recovered at the same time.
- Seed 499 and its like drew a backfill limit of 512 KiB/s, which moves 11 MB in that time, for tens of
  megabytes of history. Heavy runs now draw 16 MiB/s, half of the production rate.

### The full campaign

A first pass of 101,000 seeds, on 592b8fb, had 12 failures. One was 57843. In five (3760, 45631, 72629,
77870, 81406), a boundary that the outage had delayed was followed by another within 4 s, each time
with a dead first leader. Exempting an epoch's first block was too little; it is now 16 blocks. That
also makes the shortest drawn epochs longer when the log is idle. The second pass, on 01b8515, has five
failures, all with a backlog in the smallest window.

Two more came from about 17,500 further seeds:

- 365356 violated `SignaturesFollowRules`, but the check was wrong. The chain rule lets any certificate
  of the view replace the last vote, and a recovery had adopted one; the check knew only of `justify`.
- 361636 is open. The only lane's lying leader served one of a member's streams and not the other,
  which ends every watch. A watch for each stream would blame a correct leader whose fair queue is long.

## Five seconds at 300 members

The recovery bound was a multiple of the base timeout, so it had silently become 8.1 s when timeouts began
to grow with the membership. It now follows the round trip alone. To reach the tail with few runs, 59
scenarios of 300 members were changed to a fault every 300 ms, with f of each committee down afterwards.
The eight slowest all followed a mass restart, which costs two timeouts, 2.4 s.

| Cause | Fix |
|---|---|
| A restarted replica waited three timeouts before complaining, also about a dead leader | A leader that is silent for one timeout gets no start grace |
| A pipeline committed once with the votes of replicas that had died since. That restarted the two timeouts of a replica without which there was no quorum | Such a commit costs one timeout |

Together they took three of the eight from 5.1, 4.9 and 4.6 s to 3.9, 4.2 and 3.7 s, and left the others at
4.0 to 4.8 s. They were not measured separately. Shortening the two timeouts themselves was rejected: a
single leader change would then make a replica trust its disk.

A run of 300 members costs 10 to 20 core-seconds. The same scenarios with 28 members and the timeouts of
300 cost 0.4, and have the same tail. Of about 760 on the continental network:

| Version | Above 4.6 s | Above 5 s |
|---|---|---|
| With the two fixes above | 25 | 5 |
| The first leader sends heartbeats while it recovers, so that a dead one is recognised. This row also includes a tail loss probe and larger first windows | 8 | 1 |
| A stranded validator reports its view to a candidate, not only to a leader; and an entry replica does not yield for duplicates of its own copies | 4 | 0 |

The other late runs have a backlog of 9 to 36 MB. Of about 120 such scenarios, stressed in the same way:

| Version | Mean | Above 5 s |
|---|---|---|
| At first | 3.36 s | 17 |
| The first two fixes; one lane starts with all of 24 MB/s, not a quarter, and with larger batches | 3.01 s | 12 |
| All of the above, and windows that outlast an epoch | 2.91 s | 8 |
| A batch acknowledges everything below its bundle | 2.71 s | 4 |

Before the last fix, a stream that skipped what the leader already had never saw a batch continue it
again. Its window then opened only when bundles were ordered, once in 860 ms.

Open: `LaneWindow` keeps its flights by height, so a new view's first batches inherit the age of an abandoned
view's, and can reduce the window to its floor. Dropping those flights left 4 of 251 runs late, and took the
worst from 5.6 to 5.2 s. It is not applied, because a build with it was slower under overload, for a cause
that has not been isolated.

The 18 `ClassCastException`s of a campaign of 87,500 seeds were the lab's: its rule breaker took a lane's
header proposal for a block. A replica cannot, because the decoder selects the payload's type by the
proposal's engine, and each message is routed by that engine or checked against it.

## Review of the three loosened checks

| Check | Verdict |
|---|---|
| 10 s at round trips of 320 ms | Kept, as a stated miss of the 5 s promise. After a restart of all, the protocol waits two base timeouts, 3 s, and then needs a view change and a commit in both tiers. The bound is the same number of timeouts. Every summary now counts the runs above 5 s |
| Windows and payloads | Partly justified. Production never gives a whole cluster 8 MiB, so 36 MiB of backlog through it says nothing. But it does give 8 MiB to each of 12 lanes, and with fewer than four clients the backlog no longer overfilled that. It is now always 9 MiB. The late runs were a defect in the product, not a limit |
| Lost and rolled-back disks | Too loose. A lost disk also excused votes in a lower view, but a vote proves a view certificate, after which no lower view can commit the nonce. Only view answers are now forgotten. Nothing checked when a restarted replica may sign at all, which `RecoversBeforeSigning` now does. The excuse for a rollback is the design's own, and stays |

## Planted bugs

The invariants first looked only at outcomes. A missing lock, anchor or chain rule forks the log only
after several coincidences, so `SignaturesFollowRules` restates the rules, and those bugs are caught
as broken rules and not as forks. The Spin model shows the forks. No liar sent a proposal without an
anchor or with an invalid cut, so one was added; an honest leader finds the evidence of a fork before
it could propose the other branch.

- A quorum of 199 survived 96 evenly placed liars, with which neither half reaches 199. It also
  survived 8 runs of 99 scripted equivocators, probably because their second chain is certified later
  than the first. Twins fork the log.
- A growing timeout had no effect when planted in the round's timer, since the sweep repeats the
  complaint regardless. It is planted in the sweep. Doubling showed in 1 of 907 seeds with partitions
  and dead replicas, and any change of the protocol moves that seed. The patch now quadruples: 4 of 458.

## Leader storm

The test first asserted 2 s until every client's instruction was *saved*, and seed 2 took 2,064 ms at
300 members. The promise is about commits, so it now asserts the last stream's commit (1,982 ms there)
and prints both. With 4 committees, pausing one raised the others' p99 from 469 to 685 ms, probably
because tier 2's quorum then needs the overseas members. CI runs 8 committees, where it does not.

## Second review of changed tests

By a reviewer who made none of these changes.

| Test | Verdict |
|---|---|
| Leader storm | Restored: it asserts the time until saved again (1,719 ms at 8 x 7). Not repeated at 300 |
| Paused committee, 8 committees | The earlier test was not wrong, and 4 committees still miss the bound: 475 to 687 ms at 4 x 7. No lane waits for the paused one. With a quarter of the members gone, the round trip from tier 2's leader to its quorum goes from 46 to 102 ms (102 to 140 ms at 4 x 25); at 8 x 7 and 12 x 25 it does not change. The 20% bound thus holds only if the rest still contains a quorum as near |
| Twins in both halves | The earlier test was wrong. It demanded a vote from a second twin, but at 24 members none is sent under the correct quorum, presumably because that side is too small to finish its recovery. The replacement is strict: with a quorum of 2f + 1 planted, both sizes fork at the first block and fail it |
| Heavy seeds backfill at 16 MiB/s | The earlier draw was wrong: 512 KiB/s cannot move tens of megabytes in 21 s, whatever the system does. The deadline is unchanged, and the rate is half of the production one |
| A restored lane is judged only if it has a stream | Sound. A lane that is no stream's home gets traffic only by chance. The condition does not depend on the outcome, and three runs must still show the lane restored |
| Censorship grace from the first commit | Sound for the new rule. It pins both edges, and a new test covers the grown timeout. A leader that commits late in a grown timeout is now blamed later than before |
| A lane's `Propose` is readable | Sound: it is now the header of a batch that a hub delivers, and the engine still checks its sender |

## The planted quorum of 199 was missed

Twins expose it only if each half of the 201 honest members votes for its own twin's block, with one vote to spare. After the hubs and
timeouts changed, none of 48 seeds did. The traces of seed 1 showed two causes, both in the liar:

| Cause | Honest votes for the two first blocks | Change |
|---|---|---|
| Only the first twin bypassed the hubs. The second used honest hubs, which also forward to the other half | 143 for one | Both bypass them |
| A twin heard from half of its honest witnesses, too few to start. It asked more after 1.4 s, and its half complained after 1.2 s | 100 at 0.1 s, and 101 at 1.4 s | Recovery queries and answers cross the split |

With both changes, three of the first four seeds fork. The first change alone exposed it in none of eight.

The stronger twins also found a delay of 5,043 ms at 16 members. A twin that cannot commit has a queue, and announces it. With such leaders
on half of the lanes, an entry replica took the cluster for overloaded and kept its stream there for four target delays. A stream of which
nothing is batched for two batching timeouts may now leave for a lane with room. Over 40 seeds, the worst client's p99 fell from 2.8 to 2.0 s
at the median, and from 5.1 to 4.0 s at most.

That rule first required the other lane to be taking bundles. Seed 6013 of `--disk-loss` then took 5,044 ms: a restarted leader without
a quorum announced its queue while every other lane was idle. An idle lane now qualifies.

## An invariant that read injected damage

`RandomRepairTest` failed with seed 3 after other changes had moved its run. The test had flipped a byte of an index, and `SavedKeepsIndex` read that
byte at the next start. The store refused, which is right, but the refusal ended the simulation. An exemption in the invariant had earlier been
removed as too weak. Such a start now opens the store again, as the server does after any damaged read, and the whole check runs on the
repaired store. That happens once for each injected change, and only while that index file still has it; any other refusal is a failure.
