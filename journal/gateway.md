# Gateway

## Exactly once for each idempotency key

The log deduplicates by identifier, and streams have no gaps, so a key cannot be hashed to an identifier. The
gateway must know every key that the log holds **or will hold**. The second part is the problem: a lying replica
can keep a dead process's signed bundle for ever. Sequencing trims duplicates, so if the old bundle covers
sequences 10 to 19 and the successor writes 10 to 14, the old 15 to 19 can still be ordered, beside the
caller's retries of the same keys.

| Option | Decision |
|---|---|
| A synced journal of key to identifier | Fails with the disk, and adds a sync to each request |
| Wait after a start, or ask several replicas | No wait is long enough, and absence has no proof |
| New streams for each process | The old streams stay open to old bundles, and there are only 1,024 |
| Deduplicate keys in the ledger | Every replica would hold every bank's keys |
| A writer generation in the sequencer | One record instead of 65,528, but it changes the consensus rules, proofs and snapshots for a feature off the critical path. Worth doing if the SDK needs it too |
| Bound what is in flight, and let the successor fill that window | Taken. No protocol change. It costs 1.1 MB of log after a crash, and nothing after a clean stop |

**The first design was wrong.** It fenced each of the eight streams on its own. Seed 2 of `ExactlyOnceTest` found two
processes that each completed a start and each kept some streams: one had claimed stream A first, the other
stream B. Both then saved the same key. A second claim on every stream, after all are fenced, orders any
two successful starts.

Planted bugs, each a one-line change, and what caught them:

| Bug | Caught by |
|---|---|
| No fillers; two too few; window ignored; no second claim; a lost second claim ignored; a lost first claim taken for won; a conflict taken for saved; pending keys not checked; digest not compared; a stale look-up not completed; expiry 1 ms early; another member's records indexed; bisection skipping one too many; recovery ending early | `ExactlyOnceTest`, within 64 seeds |
| Release before the pending payments are saved | Seed 110 |
| Claim without a nonce; an old filler taken as proof of expiry | Only seeds 910 and 300 of an earlier version of the test, so each now has a scripted test |
| A successor's claim among the fillers ignored | None of 1,500 seeds: in the model a nested start always ends first. A scripted test catches it |

On real processes: 8 replicas in 2 committees with 30 s epochs, the gateway's own replica and one other falsifying
replies, 4,000 payments/s over HTTP. The gateway was killed, killed and wiped, killed and rolled back, and stopped
cleanly. After 28,339 repeated requests each of the 360,000 keys was in the log once, at its reported index. Starts
took 8 to 16 s, and 21 s for a last rebuild from nothing (one run, on a busy machine).

## One key through two gateways

Instances first had separate streams and separate keys, so a load balancer that retried on another instance paid twice.

| Option | Decision |
|---|---|
| Hash each key to a shared stream, and let the log decide between racing bundles | Unsafe: sequencing trims a losing bundle and orders its suffix. Atomic bundles would change the consensus rules, and a batch would become up to 256 small bundles |
| Reserve each key in the log before paying | Two commits for each payment, and each gateway must follow the whole log |
| A shared database | One more system that a bank must keep consistent, and restore correctly |
| Standbys that answer 503 | Safe, but every wrongly routed request fails |
| One writer; standbys forward to it | Taken. The existing fence is already correct between two writers, so the election only affects availability and can use timeouts |

One run on real processes, on a busy machine: a standby saved its next payment 1.8 s after the writer was killed, 6.4 s after it was
paused, and 8.9 s after its key was revoked. Both gateways answered 503 within 5.3 s of the log losing its quorum. The run began with the
tables and streams of two released instances, one stopped and one killed, and each one's key was then a replay through the other.

A paused writer that resumes would answer 404 for its successor's keys. A 404 therefore waits for one commit, which proves that no later
writer exists.

### Unnecessary and late takeovers

An independent fault run found three faults of availability. Each key stayed in the log once.

| Observation | Cause | Change |
|---|---|---|
| Two first gateways deposed each other for 18 s, in 1 of 4 labs | One read an empty election stream, read it again to retire old streams, and fenced the other's announcement | The first read decides. An announcement that wins sequence 0 proves that no earlier version wrote the stream |
| Takeovers began up to 8.2 s after a kill | The 10 s standby period of a former writer applied to every failure | It does not protect a writer that has answered this gateway |
| Every log outage over 5 s replaced the writer | A standby took "not ready" for the writer's own fault | It compares with its own probe for 4 s, which delays the replacement of an isolated writer by as much |

Two options were rejected without a run. Skipping the standby period on "connection refused" makes gateways on separate hosts
with loopback peer addresses depose each other without pause. So does ending the period at any answered ping, with two gateways
on each side of a partition.

## The key table

A day at 30,000/s is 2.6 billion keys, so the table is on disk. RocksDB's own TTL uses the host's clock, so expiry drops
column families by certified time instead. Times are for one new UUID key, on a machine with a load average of 30 to 50:

| Filters | Look-up, 1 generation | 2 generations | 3 generations |
|---|---|---|---|
| Partitioned, in a fixed 512 MiB cache | 8.6 µs | 25 µs | not run |
| Whole, always in memory (taken) | 3.2 µs | 8.4 µs | 14 µs |

- Fixed memory was the first goal, and it cannot keep up: each new key probes every level of every generation.
- Five generations cost 20 µs, which with insertion would fill the writer thread's 33 µs. Short runs have one generation and
  hide this. Look-ups therefore run on the request threads.
- `multiGetAsList` was tried for the same reason. It returns null for a row whose checksum fails, which would
  have paid twice. `RocksKeyTableTest` caught it.

**The table paid twice after slight damage.** We had assumed that RocksDB recovers a prefix of its writes or reports corruption. With the
last byte of `MANIFEST` lost, or `MANIFEST` copied before the write-ahead log, it forgets the newest column family, skips that family's
rows in the log and keeps the sequences of the same batches. The table then claimed to cover payments that it lacked.

| Option | Decision |
|---|---|
| One column family, or no write-ahead log | Closes these cases, but still trusts RocksDB's recovery for all others |
| Scan the table against a digest at each start | 260 GB at the largest size |
| Write each generation's row count with the sequences, and compare it with the table files' properties | Taken. It reads no row. It costs one filter probe for each insertion, because a repeated key must not be counted |

A table of the released version has no counts and may already lack rows, so it is rebuilt from the log once.

## Latency at 30,000/s

Single runs on a shared machine, so only the large steps are reliable.

| Step | Result |
|---|---|
| First version, G1 with the default heap | Collapsed when cold (p99 29 s). p99 2.7 s when warm, with pauses up to 377 ms and 12 GB resident |
| No regular expression compiled for each account, encoding off the writer thread, one wake-up for each request, ZGC with 1 GiB (changed together) | gRPC p99 479 ms, against 420 ms for the SDK |
| Answer before the table write, send full bundles at once, 16 MiB write buffers (together; skip-list search was 31% of the writer thread) | 602 against 564 ms |
| Three rounds at normal priority for the replicas and the generator, load average 34 to 56 | gRPC added 81, 273 and 21 ms. HTTP added 173 and 98 ms, and in the other round the gateway ran out of heap |

The current figures are in [docs/reference/gateway.md](../docs/reference/gateway.md#performance), with the whole benchmark at raised priority. One of
those six runs added 222 ms to p99, and was not profiled. It was the first full-rate run on its lab, as was the slowest
SDK run. A cold gateway had p99 456 ms at raised priority; an earlier version had 8.7 s at normal priority.

The exhausted heap was Jetty's header cache: 100 KiB for each connection, and an open-loop caller opens thousands when
answers are late. Without the cache, a 10 s pause of all replicas at 30,000/s left at most 1.1 GB of heap after a
collection, and every key was saved once.

## Examples

The example is in TypeScript because its libraries could be installed from their usual registry here, and Python's could
not. It verified receipts from before and after a governance change on its first run. The separate Maven project
found that the SDK did not start outside this build: Maven does not pass a BOM on to dependents, so they got two
Netty versions.
