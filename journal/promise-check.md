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
  dumps and with its own replay of the ledger. It verified receipts from `docs/formats.md`, except for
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
