# Design review

A model that wrote none of the code followed one instruction from `TierlogClient.submit` through `SubmitHandler`,
`EntryRouter`, `Lane`, `TopLayer` and `ReplyCollector` to `ReceiptTracker` and back to the SDK.

No module boundary is crossed twice. The server passes a bundle to the protocol thread once, and gets an admission,
a commit and a saved checkpoint back. Received and verified bundles have different types. A scan for runs of six
repeated lines found 322 pairs, 315 of them alike in shape only; the 60 longest held no logic worth sharing.

| Finding | Action |
|---|---|
| Seven readers of small files each had their own checks. The scan missed them, since each was under six lines | `SmallFiles` |
| `TierlogClient` also chose the replica for retries | `Submitters` |
| Two classes of `core` were named `StreamCounters` | One is now `ExecutedCounters` |
| One method had no caller | Removed |
| `Lane`, at nearly 600 lines, both holds a lane and decides when to pull. `puller`, `pullDelay`, `pushedHeight` and `lastPulled` would make a class | Open: the pull rules were being changed |
| `Lane` and `LaneValidator` call each other, and `Lane` reaches through it to the engine and to `ProposalSender`. `isMachineSaturated` searches all lanes for a fact about the machine | Open, for the same reason |
| The overload rules are spread over `Lane`, `LaneValidator`, `LaneWindow`, `LaneSelector` and `EntryRouter` | Open |

## As a new user

The README's `demo`, `package` and lab commands ran on a clean clone. Both guides ran through their tests, the
operator's from an unpacked tarball and without its `sudo` lines. Of the 100 `tierlog` commands in the docs, all
parse except five with placeholders.

| Finding | Action |
|---|---|
| The tarball had the TypeScript example but not the `gateway.proto` that it loads | It has the API definitions and the journal |
| The architecture page put a client's signature check on a bulk thread, and omitted the submit thread | Corrected |
| `gap-accepted.patch` no longer matched its context | Corrected. All 19 planted bugs were then caught |
| 146 variants of the config, trace, network, hosts and fault files, as editors and spreadsheets save them | None was misread or crashed. A trace with semicolons or tabs is refused, with a message that asks for commas |

## Second review: the changes since f474319c

Another model that wrote none of the code read these changes. Except where a test is named, the findings come from reading alone.

### Safety

It covered backfill, span starts, snapshots on a stall, the parallel pairing check, misbehaviour reports and data of 0.1.0.

| Finding | Action |
|---|---|
| A `SpanStartQuery` never closed. Liars of different epochs could add up to more than `f` equal offers, and start a forged span | Offers count only in the query's epoch. `SpanStartQueryTest` failed before |
| Replay and audit do not use the leader schedule, but a voter checks a boundary's seed against it. After the upgrade from 0.1.0, a replica that must pull an uncommitted boundary rejects it until it commits | Stated in the changelog's upgrade steps |
| `BundleRateLimit` charges replayed blocks at the time of the replay. A replica that has caught up may throttle a correct member with many small bundles for up to 60 s, or complain about a correct leader | Open. It costs time only |
| A stalled replay may add spans beyond `MAX_SPANS`, one per four block timeouts | Open |

### Changed tests

| Test | Compared with before | Action |
|---|---|---|
| `ReadQueueTest` | Served within 1,500 ms instead of 1,000, and the refusals were no longer counted | Within 1,175 ms, after exactly 200 refusals. The rule now refuses for a whole timeout, so 1,000 ms cannot hold |
| `RelayWeightsTest`: settling | The check that settled weights stay constant was dropped | At most 18 changes a minute, as measured. Weights now probe upward, so 0 cannot hold |
| `RelayWeightsTest`: saturated majority | Dropped; the mean weight was at least 12 | Restored with a mean of 10, the new floor |
| `RelayWeightsTest`: late relays | At most an eighth were relieved | That cap no longer exists; the floor replaces it |
| `EntryReplicaTest`, `ServingRateTest` | A foreign member's quota is 96 MiB instead of 48; a loaded replica serves half as much again | As tight around the new values |
| `PendingStreamTest` | A backlog restarted with one bundle whatever the allowance | Now only after an outage, which `EntryReplicaTest` checks |
| `DamagedDisksTest`, `BenchStagesCommandTest` | Same assertions; more cases in the first, a shared lab in the second | None |
| `FlowControlTest`, both guides' tests, `RecoversBeforeSigning` | Stricter | None |

### Design

The path from `Batcher` through `SubmitHandler`, `EntryReplica`, `LaneIntake`, `BlockProcessor` and `ReplyCollector` to
`ReceiptTracker` still crosses each module boundary once. In a scan of each module, the longest identical runs were
delegating methods, field lists and set-up code. A scan for unused methods found only callbacks and methods that tests
call. `TokenBucket.createPerSecond` was suspected, but has two callers.

| Finding | Action |
|---|---|
| `Engine`, at 615 lines, also decided when to claim a view and remembered depositions | `Candidacy` and `DepositionRecord`. No Java file has more than 600 lines |
| `FlowControl` derived its own `Timing` | It takes the epoch's |
| `Replica` reached through `EpochRuntime` to ask who leads | `EpochRuntime.isLeading` |
| Five calls of `StepClock.isDue` were only for its side effect | `schedulePoll` |
| A `CommittedBlock` without contents was built three times, and `SpanExtender` loaded a tip in two ways | `createFromProposal`, `resumeAt` |
| `Replica` both routes messages and drives the epochs | Open, at 576 lines |

`simulate --runs 100` printed the trace digest 5943857f before and after these changes.
