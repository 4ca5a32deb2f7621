# Checking the promises on a real cluster

**Problem.** The simulator and `check history` were written together with the product. The
[promises](../docs/promises.md) needed a check that starts from the docs alone.

## Method

12 replicas in 3 committees, continental network, 20 s epochs, `--cores-per-replica 0.5`. Replicas and
clients shared 6 cores of a 32-vCPU guest on which other clusters ran, so the times are pessimistic.

- `bench` replayed 200 instructions/s with 9% retry rows, some of 1 MiB, and 3 readers.
- A separate SDK program added about 30/s: a FIFO writer that retries old identifiers with equal and
  other bytes, two clients racing for one identifier, a client that closes with bundles in flight and
  resumes, a reader that changes replica on every read, a follower, balances and outcomes.
- A throwaway Python checker, sharing no code with the product, compared all answers with the 12 log
  dumps and with its own replay of the ledger. It verified receipts from `docs/reference/formats.md`, except for
  the BLS pairing, which only `tierlog verify` checked. It detected all of 17 altered records. It times
  P4 from the end of any isolation or fault on several members, so `check history` is stricter there.

| Commit | Faults | Load average | Longest wait after healing | P4 by `check history` |
|---|---|---|---|---|
| 2ce1fff | Leader crashes and pause, three partitions, clock steps, slow disk | 139 | 2.9 s | Failed (finding 4) |
| 2ce1fff | Wiped, rolled-back, corrupted and full disks | 93 | 2.1 s | Passed |
| 2ce1fff | Eight lies in turn, `third:packed`; then `third:even` | 170; 94 | Longest latency 3.9 s; 3.1 s | Passed |
| 2ce1fff | `crash all`, then `cut_power all` | 120 | **7.2 s** | Failed |
| 2ce1fff | The same, on a new cluster | 38 | **48 s** after the second | Failed |
| 592b8fb and the fix of finding 2 | The same | 40 | **22 s** after the second | Failed |
| ee02353, C1 only | The same | 21 | **5.7 s** | Failed |
| ee02353, C1 only | A wiped disk during `cut_power all` | 17 | 3.4 s | Passed |
| ee02353, C1 only | `fill_disk all` | 16 | **6.3 s** | Failed |

In the four logs, of 141,750 entries in all, nothing violated P1 to P3, the single index or FIFO order.
Every instruction got a receipt or a proven conflict, and every balance and outcome equalled the replay.
All 455 exported receipts verified after the last fault, at their original index.

Of 702 receipts with one altered byte or field, none verified. 57 commands, most with borderline or bad
instructions, keys, genesis and config files, gave the documented exit codes, after the fix of finding 3.
The README's commands worked; `./tierlog test` was not run in full.

## Findings

1. **Open: P4 fails after a restart of all replicas under load.** In the worst run, with about 6,000
   instructions queued, nothing was saved for 10 s at a time, even after the load had ended. Tier 2 kept its
   leader while lanes changed theirs every 1 to 3 s. In the third run the 6 cores were saturated: 2.3 to 2.6 by
   the JIT compilers, 1.3 to 1.8 by bulk threads, 0.7 to 1.0 by protocol threads. Without the optimising
   compiler the collapse did not occur (one run), but the bound was still missed. The first guess, that other
   work on the machine was the cause, was wrong: the lab's own processes had all 6 cores in the third run. Suspected from
   the code, and not measured: the client resends its whole queue to another replica at each stall, without
   backoff, and every entry replica resends all of it at each change of a lane's leader. Both were
   [confirmed and fixed later](client.md#resends-after-an-outage); cold JVMs on saturated cores still miss the bound.
2. **Fixed: a new reader accepted an old state.** With `isolate members:3`, `submit --member 3` reported a
   transfer as settled at index 7, and the next `read --member 3 --balance` gave the balance at log size 7.
   A reader asked only its own replica. `connect` now asks three, as it did for writers. If all three lag, the
   answer is still old; nothing compares a checkpoint's timestamp with the client's clock.
3. **Fixed:** a deeply nested genesis gave a `NullPointerException` and exit code 1. The config reader had the same code.
4. **Fixed** by `epoch` lines in the history: `check history` took P4's exemptions from the first epoch's committees. It therefore gave no
   exemption when `third:packed` isolated three of a later committee's four members (latency 5.9 s).
5. **Fixed** ([how](client.md#concurrent-runs-of-submit)): two concurrent `submit` runs with equal bytes on one stream both report
   "saved", for one payment. Reproduced with `--stream`; default streams collide one time in 512.
6. **Fixed in the docs:** the lab and benchmarking pages disagreed on which shards get `--faults`.

## Repeat after the fixes

The whole fault run was repeated on `f0c67d6`, with 12 replicas on 20 otherwise idle cores. It passed: 80,209
entries, 353 old receipts up to epoch 19, and at most 2.8 s from healing to the last receipt (2.6 s
after the restart of all). The collapse therefore needs a saturated machine. Nothing was changed to prevent it.

## Repeat with the gateway, key rotation and damage on every disk

A model that wrote none of the product ran this check and the review below, with a new recorder and checker.
The trial run was on `6e28d14` and the final run on `19e6699`. Each had 12 replicas in 3 committees, the continental
network, 30 s epochs and `--cores-per-replica 0.5`. Replicas and clients shared 8 cores of a busy 32-vCPU guest.

The load was about 170 transfers/s from four SDK clients, with retries of equal and other bytes, reads that
change replica, and a follower. Pairs of SDK clients and pairs of `submit` commands sent equal bytes on one
stream at once. Gateway callers sent each key twice at once, every third time with another amount, and repeated old keys.
The checker compared all answers with the 12 log dumps and with its own replay of the ledger. In each run it
detected all of 10 faults planted in a copy of the record.

| Promise | Final run; the trial gave the same verdicts |
|---|---|
| P1, one index, FIFO order | Held for 37,365 submits and 889 retries. Every submit got a receipt |
| P2 | Held: 12 equal dumps of 169,472 entries, 131,104 of them the gateway's own records |
| P3 | Held for 4,209 pages, and the follower read the whole log without gap or repeat |
| Conflicts | All 891 retries with other bytes got the winner's receipt |
| Equal concurrent submits | Each of 193 SDK pairs and 9 command pairs got one receipt and one log entry |
| Certified state | 645 balances and 645 outcomes equalled the replay |
| Idempotency keys | 2,399 answers agreed with the log, and no key was in it twice, through two SIGKILLs of the gateway, one with a lost disk |
| Old receipts | `tierlog verify` accepted all 395 exported, from before and after the key rotation |
| P4 | **Missed after `corrupt_disk all`**, as below |

| Faults, in order | Longest SDK wait after healing: trial | Final |
|---|---|---|
| Crash of tier 2's leader; `isolate third:packed`; a 6:6 split | 1.9 s | 1.2 s |
| `equivocate`, `falsify_replies`, `certify_invalid`, `twin`, three liars each (whole latency) | 2.7 s | 2.6 s |
| `rotate_key` during a crash | 1.1 s | 1.4 s |
| Two wiped disks with a rolled-back one; three corrupted disks | 2.0 s | 1.6 s |
| `cut_power all` | 2.2 s | 2.3 s |
| `corrupt_disk all` | **9.8 s** | **9.7 s** |

Healing is the exit of `lab fault`, which is slightly later than the fault's end, so these waits are lower bounds.
After `corrupt_disk all` the replicas listen before they have found the damage, reopened their stores and restored
their blocks. This lab's base timeout is 808 ms, above P4's condition, but the wait also exceeds the simulator's
scaled bound of 5.4 s. Not checked in this repeat: altered receipts, size limits, the gateway's gRPC API, membership
changes, and any performance figure.

### Review of the fault tests changed from `d8b95b5` to `6e28d14`

| Change | As strict as before? |
|---|---|
| Recovery marker only for a lost safety state | **Safe**, by reading. Each safety record is complete, and each header has its version, so a hole that hides a change gives a mismatch, as does an unknown version. A lost boundary gives a tip lag, during which no engine runs. A replica can now vote after losing a batch that it voted for, which P1 counts as lacking its data. With the version comparison disabled, three tests of `DamageTest` fail |
| `DamageTest` | **Partly.** Stricter on the marker and on keeping every synced byte. Weaker on reads: `checkSalvage` does not run `StoreChecker`, so after a hole it checks no proof, lookup, outcome or batch of an attached block. With `hasAllBatches` removed from `DerivedState.applyCommit`, all 13 tests pass. The run with `DamagedDisksTest` gave no result for that mutant in 9 minutes |
| `SyncedBeforeSent` | **Slightly weaker.** The checks on sending are unchanged. A tip lag counts as synced height and skips the engine state check even on an undamaged machine, and nothing repeats that check once the tip is restored. A machine that was damaged once is exempt from the height check at every later start. It should reject a tip lag without damage |
| `CandidateSweepTest` | **Yes.** It has the same recipients at each step, and one more assertion for the intended wait of one fan-out time |
| `PacemakerTest` | **Yes, for the changed rule,** with three more exact tests. The dropped case, a censoring leader that is idle without ever committing, is no gap: `Engine` calls `onIdleLeader` only after a commit in the view |
| `checkLaneIsRestored` | **Yes.** The new skip depends on the assignment of streams, not on the result, and three of the same ten seeds must still pass the same assertion |
| `scaleForMembers` in `ClusterSpec` | **Yes up to 50 members, looser above.** Drawn scenarios have at most 40, and `ScaleFailureTest` asserts fixed times. At 300 members on the continental network, the bound of `ProgressResumes` grows from 5 s to 8.1 s, that of `AllReplicasRecover` from 21 s to 36 s, and that of `StallsAreBounded` with them |

The last change also narrows the promise. P4 needs a base timeout of at most 750 ms, which the default
parameters exceed on the continental network from 68 members on, so it does not cover the target of 300.

## Repeat on `0785b45`

This is a model's check: a model that wrote none of the product wrote a new recorder and checker, outside the repository.

Two recorder processes held one SDK client for each member, half of them with one FIFO stream. They sent transfers of
400 B to 1 MiB on a fixed schedule, some unfunded or invalid. Every fifth submit added a retry with equal or other
bytes, or a read, look-up, outcome or balance through a random replica. Four followers read the whole log.

| Promise | What the checker requires |
|---|---|
| P1, one index, conflicts | Every receipt, retry and conflict matches every replica's `log dump`. The log has each identifier once, and outside the gateway's streams nothing unsubmitted |
| P2 | Equal dumps, with payload hashes cut to 48 bits, and one root for each certified log size |
| P3 | Pages equal the dumps, no read is below its client's earlier results, and followers have no gap or repeat |
| Order | FIFO within a stream. A submit is ordered after every receipt that either process had 100 ms earlier |
| P4 | No instruction is pending for 5 s without a fault in force. The tables also give the latency during each fault |
| Receipts | A sample verifies offline after the last fault, in the SDK and with `tierlog verify`. The SDK rejects each with one digit altered |
| Certified state | Outcomes and balances equal the checker's own replay of the ledger |
| Idempotency keys | One log entry for each key, and every answer agrees with it |

It detected all of 26 violations planted in copies of a record. Not checked: membership changes, equal submits of two
writers, the refusal above 1 MiB, the gateway's gRPC API, and behaviour at high load.

### One machine

Three labs had 12 replicas in 3 committees, the continental network between replicas, 25 s epochs and a base timeout of 716 ms, on a
shared 32-vCPU guest. The load was 120 transfers/s, plus 15 gateway requests/s. In each lab the gateway was killed
twice, once with a lost disk. Healing is the exit of `lab fault`, so the waits after it are lower bounds.

**Every promise but P4 held,** for 85,800 submits, 3,804 retries, 1,902 conflicts, 3,802 reads, 3,810 look-ups, 1,906 outcomes and
as many balances, 174 exported receipts and 10,455 gateway answers.

| Faults | Longest latency | Longest wait after healing |
|---|---|---|
| Crash of tier 2's leader; key rotation during a crash | 1.5 s | 0.7 s |
| Wiped, rolled-back, corrupted, full or slow disks, three at a time | 2.9 s | 2.0 s |
| `isolate third:packed`; `block_outbound` of tier 2's leader with clock steps | 3.5 s | 1.0 s |
| `censor third:even` | 4.98 s | 1.2 s |
| The other seven lies; a censoring tier 2 leader; two liars with a paused or rolled-back replica | 2.5 s | 1.3 s |
| `cut_power all`; `fill_disk all` | 9.5 s | 2.2 s |
| A power cut, with three disks wiped or rolled back | 9.9 s | 3.2 s |
| Six replicas paused while three others are wiped | 14.1 s | 4.4 s |
| `corrupt_disk all` | 11.5 s | **5.5 s** |

**Open: P4 is still missed after `corrupt_disk all`,** by three instructions. Replicas find the damage only after they
listen, and then restart to repair it: ten such restarts came 1.4 s before to 4.6 s after healing.

Trials on `dca6d22` and `6b01b7b` confined everything to 5 shared cores. They found no safety violation in 76,920
submits, but **waited 11 to 18 s after each restart of all**, and once 6.0 s for the first instructions of a new cluster.
P4's condition on CPU is therefore necessary.

### Review of the changes from `fb9567d` to `0785b45`

By reading. No fault test became less strict.

| Change | Verdict |
|---|---|
| `ProgressResumes` | **Stricter.** The bound no longer grows with the membership, and is no longer than before on any drawn network |
| `SyncedBeforeSent` | **Stricter.** It closes the three gaps of the previous review. An exemption needs both injected damage and the store's report of a hole |
| `DamageTest` | **Stricter.** It now asserts `hasAllBatches` for every block |
| `FaultyPeerTest` (`f35bada`) | **As strict.** One expected boundary became the exact boundary rule for every block, with its unchanged minimum of 16 blocks, and a bound on every gap |
| `CommitDelayWatchTest`, `BundleQueueTest` | **As strict.** Exact values for a changed rule; one test was added and removed with its feature |
| The shorter stall timer of a recovery (`93c8e78`) | **Safe within the fault model.** It only gates the path on which a rolled-back disk already counts toward `f`, and never expires within two timeouts of the start. That path becomes likelier: after a commit that ends a gap, one leader change now suffices |

## On 52 machines

The same model-written client and checker ran against `0785b45` on 52 two-core VMs in two committees, with no added
delay and epochs of 45 s. Two more VMs submitted 50,000 instructions at 200/s. All got receipts, every replica's log held
all of them, and the checker found nothing. The checker's author did not run it on this record.

| Real fault | Longest latency | Longest wait after healing |
|---|---|---|
| Even split for 15 s | 18.0 s | 3.1 s |
| 17 machines cut off | 3.4 s | 0.7 s |
| One-way split for 10 s | 10.7 s | 0.9 s |
| Power loss of 17 | 1.5 s | 0.3 s |
| 17 paused | 2.0 s | 0.4 s |
| Power loss of all; healed when the last one listens | 14.4 s | 0.4 s |
| All paused for 6 s | 7.1 s | 1.2 s |

## Repeat with lost disks, fresh clients and two gateways, `9c33698`

A model that wrote none of the product wrote another recorder and checker, outside the repository. They use only the SDK,
the commands and the gateway's HTTP API. Trials ran on `3c1724f`, `c830c12` and `0c710e9`, and the whole check on `9c33698`.

Four labs had 8 replicas in 2 committees, the continental network, no optimising compiler, and 40 transfers/s of 400 B to
1 MiB, plus the clients below. Two labs at a time shared 10 cores of a busy 32-vCPU guest.

| Lab | Faults |
|---|---|
| 25 s epochs | Crashes, pauses, partitions, clock steps, power cuts, all nine lies, a parameter change, a key rotation; the gateway's writer killed, wiped and paused |
| 30 s epochs | Every disk wiped or rolled back, in pairs; restarts of all; three disks restored at once; deleted segments, indexes and marks; damage to every disk; a stale quorum running alone, then a recovery plan |
| One epoch | Three disks wiped at once, then seven, with a plan; wiped disks beside liars; the same gateway faults |
| One epoch | A stale quorum whose marks were also restored in place, then a plan |

The checker compares every answer with all 8 log dumps and its own replay of the ledger. It detected all of 27 violations planted in a
record, and the real fork of finding 2. **Every promise below held.**

| Promise | Evidence |
|---|---|
| P1, P2, one index, FIFO order | 35,184 submits, all with receipts; 903 retries; 898 conflicts; equal dumps |
| P3 | 869 pages, 2,322 look-ups and four followers. 567 new clients and 848 refreshes covered everything that any process had saved before |
| One receipt for equal concurrent submits | 168 pairs |
| Exactly once across a crash | 55 kills of a client that follows the recipe, with 1,296 resumed payments; 19 kills of `submit --token-file` |
| One payment for each idempotency key | 6,066 answers of two gateways, with each key sent to both at once |
| Certified state; offline receipts | 2,103 balances, 857 outcomes; 237 receipts |

**P4 was missed twice,** on saturated cores. Those faults and the slowest lie were then repeated three times in one lab alone, without
1 MiB instructions. There the replicas' threads waited for a core at most 0.8 times as long as they ran, against 1.4 to 3.4 times.
Healing is when the lab reports the fault's end.

| Longest wait | Two labs, 1-6% idle | One lab, 17-65% idle |
|---|---|---|
| After `corrupt_disk all` | **6.0 s** | 2.7-3.6 s |
| After `crash all` with three restored disks | **5.4 s** | 3.6-3.8 s |
| During `twin third:even` | 7.4 s | 1.8-3.4 s |
| After any other fault | 4.0 s | |

With no idle CPU at all, the first trial waited up to 10.2 s.

| Finding | Cause | State |
|---|---|---|
| 1. `recovery submit` reported a failure although the log had resumed | The first commit ended the epoch, and replicas checked the repeated plan against the new one | Fixed in `ee68709`, and repeated |
| 2. **The log forked,** contradicting 223 receipts, after `cp -a` restored the data and the mark of four replicas | An overwritten file keeps its inode and creation time | Fixed in `ee68709`, and repeated |
| 3. Two gateways that first started together deposed each other for 18 s | Each fenced the election stream, and then found no announcement at its end | Changed in `7526fd6`. Seen once, and not since |
| 4. A standby waited 8 s to replace a killed writer, and each long outage of the log changed the writer | The 10 s wait after a gateway's own turn; a standby became ready first | Fixed in `7526fd6`. Takeovers start within 1.5 s of a kill and 4 s of a pause |
| 5. Two replicas never finished recovering, so the log stopped at the next loss of three disks | See below | [Fixed](lost-blocks.md#a-replay-that-stalls) after this check |

Finding 5 came from a first attempt at the repeat above. `corrupt_disk all` hit all 8 copies of one 1 MiB instruction, a loss that P1
excludes. Six replicas continued. The other two replayed up to that block and stayed there, while their peers advanced by 1,600 blocks. By reading,
`Replica.restoreTip` asks for a snapshot only if its own detached blocks are 30 s worth, and one of the two had 68. No answer contradicted the log that a follower had read.

Not checked: membership changes, altered receipts, the gateway's gRPC and ISO 20022 calls, archives, and high load.

## Repeat with lost blocks and reconciliation, `4633b25`

Another model that wrote none of the product reviewed that recorder and checker against the README and the docs, and added these rules.

| Promise | What the checker now requires |
|---|---|
| Order | A submit is ordered after everything that any process had saved before it |
| Cut-off and time | Timestamps never decrease. A transfer expires exactly if its block is late, and one that is absent after its expiry never settles |
| Statements; status in bulk | They equal the checker's replay |
| Receipts | A proven outcome equals the replay. No receipt with an altered digit verifies |
| ISO 20022 | A transaction sent to two gateways is one entry, and each pacs.002 agrees with it |
| P2 | `tierlog audit` passes on every disk. Its root, and each replica's last, equal those that clients saw |
| P1 above a lost block | After one block is damaged on every disk and all disks are replaced, later entries still read back |

It detects all of 40 planted violations. Trials ran from `69a3a78` to `cbc700e`, and the whole check once on `4633b25` and once on `d34e9fd`.

### Six labs

To the four labs above came one with random overlapping faults and 15 s epochs, and one with a lost block. Two at a time shared 24 cores
with other work. Those were 19 to 36% idle on average, and 8% at the least after a fault.

**Five labs passed, and the one with a lost block failed (finding 6).** The five had 35,438 submits, all with receipts, 870 retries,
899 conflicts, 862 pages, 2,300 look-ups, 1,454 balances, 886 proven outcomes, 353 statements, 711 altered receipts, 6,201 gateway
payment answers and 822 pacs.002. No lab gave a wrong answer or stayed halted. P4 held in all six, timed from when the lab reports a fault's end.

| Fault | Longest wait after healing |
|---|---|
| `crash all` with three disks restored or wiped | 3.8 s |
| Two liars beside a wiped disk, which is one fault more than `f`; 11.4 s during it | 3.4 s |
| `corrupt_disk all` | 3.2 s |
| Any other, including the nine lies, with at most 3.4 s during one | 2.3 s |

In trials on `69a3a78` and `f6134cb`, with 10 to 12% idle, the first row **missed P4 with 5.2 and 5.6 s**.

| Finding | State |
|---|---|
| 5. Replicas stay at a block that all have lost | Fixed. In four labs with such a block all replicas recovered, and the log survived two losses of three disks |
| 6. Backfill does not copy the intact blocks above such a block | **Partly fixed; still open** |

On `f6134cb`, one lost block left replicas without up to 745 blocks that a peer held. After the [fix](lost-blocks.md), a trial on `cbc700e`
replaced all 8 disks and read back 9,041 later entries. On `4633b25` the same scenario failed. Two rounds of `corrupt_disk all` made
replicas rebuild their indexes, and after three wiped disks only one had kept them. A span start needs more than `f`, so the other seven
stayed without 689 to 809 blocks. The script then wiped every disk in turn although the gaps had not closed, which destroyed the last copy:
the final read failed, and 124 retries of old instructions got no answer. The docs [state this limit](../docs/internals/catch-up.md#blocks-that-no-peer-has).

The checker was corrected three times. The first two exemptions date from the trials.

| Correction | Reason |
|---|---|
| A flooding liar's zero-filled entries on its own streams are not "unsubmitted" | It signs them with its own client key |
| A retry of an entry in the lost block itself may stay unanswered | No copy remains |
| A new client's floor applies from its `connect` | A planted false absence was missed in the final run: half of new clients' look-ups start in the millisecond in which `connect` ends. All six records were checked with the stricter rule |

### Repeat on `d34e9fd`

That commit adds one unrelated fix in `Fetcher`. The same six labs ran three at a time, with the cores 25 to 54% idle on average.
All passed, with 45,156 submits and at most 4.1 s of waiting after healing. **That does not close finding 6:** backfill is unchanged,
and whether enough replicas keep their indexes depends on which bytes `corrupt_disk` draws. One of the three runs since the partial fix failed.

`8ce2354` replaced that fix. Its author reran the six labs with the unchanged scripts and checker, and all passed.

### 52 machines on `d34e9fd`

One run used 52 two-core VMs in two committees, with 45 s epochs. Regions of 26, 9 and 17 machines had round trips of 66, 80 and 140 ms.
Each ran `tierlog start` from the production tarball, with its keys, mark and data on a disk that drops unsynced writes at a power loss.
An eight-core VM, with no added delay and outside every partition, sent 100 transfers/s as all 52 members, and ran the readers and four
followers. There were no gateways or liars.

**The checker found nothing.** All 24,713 submits got receipts. The 52 dumps were equal, and all 52 audits passed. The record also has
631 retries, 616 conflicts, 411 new clients, 1,645 look-ups, 1,022 balances and 246 statements. Each of the 121 restarts cut a torn tail.

| Real fault | Longest latency | Longest wait after healing |
|---|---|---|
| Even split for 15 s | 16.7 s | 2.5 s |
| 17 machines cut off for 15 s | 3.4 s | 0.9 s |
| One-way split for 10 s | 11.3 s | 2.0 s |
| Power loss of 17 for 12 s | 3.6 s | 1.0 s |
| 17 paused for 12 s | 3.6 s | 0.7 s |
| All paused for 6 s | 6.8 s | 1.6 s |
| Power loss of all for 5 s, twice | 12.2 s; 11.4 s | 3.5 s; 3.0 s |

A power loss of all counts as healed when a quorum listens, which took 4.1 s from the start command both times.

### The guides

On a clean clone of the trials' code, the README's commands other than `test`, the client guide other than its Maven example, and the operator's
guide other than its `sudo` and upgrade steps worked as written. Config, genesis, descriptor, key, receipt, identifier, trace, history, fault,
hosts and network files were accepted with CRLF and a byte order mark, and all but the descriptor were also tried with blank rows.

Not checked: membership changes under load, upgrades, the gateway's gRPC API under faults, archives, and high load.

## Repeat on the final build of 0.4.0, `052adba3`

A model that wrote none of the product extended the recorder and the checker, which are not in the repository, to pruning, observers, an application and hubs.
The checker executes the log with its own ledger. It compares that with every answer that clients got, and with the disks of the honest replicas.

**No answer was wrong, and nothing was lost or paid twice.** One rule of the checker was [corrected](#corrections-of-the-checker) after this run. `./tierlog demo` passed on the same commit.

### Conditions and counts

All replicas were real processes on one 32-vCPU AMD EPYC guest, without emulated delay or the optimising compiler. Other work shared it, with a load average of about 70.
The first three labs ran side by side on eight cores each, at 300 instructions/s of 0 B to 1 MiB, with two gateways. The last had all cores, 200/s, one gateway, and the timeouts of a 400 ms round trip.

The liars were the leaders at the start. In the first, third and fourth labs, the liars' own logs had to show the required lies, and honest leaders were paused if they did not yet.

| | Ledger | Pruning and observers | Application | Hubs |
|---|---|---|---|---|
| Replicas; committees; liars | 8; 2; 2 | 7, an observer and a standby; 1; 1 | 7; 1; 1 | 104; 4; 22 |
| Lies that the liars logged | Conflicting blocks and batches, censored bundles and lanes, invalid batches, withheld data, false replies | Censored bundles and lanes, false replies | Conflicting blocks, floods, false timeout votes, false replies | Conflicting blocks and batches, censored bundles and lanes, withheld data, false replies |
| Faults of replicas | 15: crashes, pauses, partitions, hung and damaged disks | 11, and an observer's wiped disk and two promotions | 11, with power cuts and a wiped disk | A pause of 6, a power cut of 3, 2 wiped disks, an even split |
| Faults of gateways | 4 | 4, with a wiped disk | 3 | None |
| Log entries | 45,774 | 49,700 | 43,655 | 16,257 |
| Receipts; proven conflicts | 44,479; 2,826 | 47,800; 3,135 | 42,534; 2,273 | 16,179; 1,237 |
| Pages; look-ups | 3,134; 5,574 | 3,783; 5,023 | 2,162; 4,294 | 619; 1,145 |
| Idempotency keys, each sent again at the end | 1,521 | 2,093 | 1,328 | 186 |
| Disks compared; audited | 6; 6 | 6; 8 | 6; 6 | 27; 9 |
| Longest wait for a receipt after healing | 2.0 s | 0.3 s | 1.7 s | 4.1 s |
| Doctored records, all detected | 23 | 23 | 21 | 23 |

A doctored record has one altered answer, swapped or lost log entries, a shortened disk, or a repeated payment. In the last lab, a quarter of the replicas sent 5,102 reports as hubs.

| Promise | What the checker requires |
|---|---|
| P1, one index, order | Each receipt's index has its identifier and bytes. Streams have no gaps, a submission is ordered after everything saved before it, and two writers never both win one identifier |
| P2 | One checkpoint at each height. The disks equal the log that a client read, and all audits pass with one root |
| P3 | No read is below its client's floor, a follower has no gap, and a new client covers everything saved before it, also at an observer |
| P4 | Every submission is answered. The waits above count from when the lab reports that the last fault of a round has ended |
| Certified state | Outcomes, balances, blocks' times, statements and feeds equal the checker's replay. Under the jar, so do rows and events, including the rollback of a rejection |
| One payment for each key | No key is in the log twice, each status and index agrees with the log, and a refused payment is absent |
| Retention | Whatever is called pruned is a period old: 45 s, in 1,299 answers. Pruned keys still get their original index |
| Offline receipts | 568 receipts with outcomes verify from the genesis |

### Earlier runs

The first three labs also ran on `cdcb553b`, the first two on `a2651b43`, and the last on `cf4fe5c1`. None gave a wrong answer. A first run with 104 replicas reached its time limit, and has no verdict.

**P4 was missed twice on `a2651b43`,** when each lab shared four saturated cores with a build. A member whose own replica lied waited 9.1 s after a power cut of four of eight replicas.
In the other lab, a round with a crash of all replicas ended in a wait of 6.2 s. Neither was traced. The final run drew other faults in its first lab, so it does not show that the first miss is gone.

### Corrections of the checker

Both were made after the rule had reported a violation, and nobody else has checked them.

| Correction | Reason |
|---|---|
| A site that has just become the standby may refuse a token for the voting site | The client had not yet seen the promotion. It moved to another replica |
| A horizon may be at index 0, if the first instruction is a period old | In the final run, one read needed the empty blocks before the first instruction, which was 48 s old. Only a search by time can. The same record was checked again, and the lab was not repeated |

### The upgrade from 0.3.0

Four replicas and two gateways of `2df30fc` were upgraded to `cdcb553b`, and again to `a95e2e65`, from the tarballs and by the changelog's steps, at 300 instructions/s on four cores.
One old gateway was paused across the switch, and resumed beside a new one. Of 42,922 and 34,580 receipts none was lost, and of 1,595 and 1,640 keys none was paid twice.
Receipts resumed 7.5 and 5.2 s after `governance submit` had returned.

| Finding | Result |
|---|---|
| `governance propose` of 0.4.0 fails against replicas of 0.3.0, and blamed a stopped cluster | The message and the guide now say to use the running release's command |
| A gateway of 0.3.0 can answer 200 on `/v1/status` after the switch, while its payments time out | The guide says not to wait for an alert |

### Not covered

This check has no recovery plan, membership change, key rotation, archive, jar upgrade, reservation or linked transfer. It does not use the gateway's gRPC, TLS or ISO 20022 interfaces,
and does not reach the cutoff of dated keys. It says nothing about throughput or latency under high load. The [reproductions](reproductions-after-redesign.md) cover some of these on earlier commits.
