# Client SDK

One process must host 300 clients with 120,000 instructions/s between them, verify everything, and
leave a failed replica well inside the 5 s of the liveness promise. The options below were compared by
reasoning unless a figure is given.

## Verification cost

A pairing costs over 1 ms and a reply about 50 us. With 300 clients and ten checkpoints a second, one
verification for each client would take more than four cores. Clients of a context therefore share a
cache of certificates and replies. A run is verified once for its bundle, and an instruction's own path is
built only when its receipt is exported. Reads carry whole stored bundles and two paths for each block,
instead of a path for each instruction.

## Retries

When another bundle has ordered a submitted identifier, the result could carry the winners' proofs.
Their size has no useful bound: 4,096 winners of 1 MiB each. The replica says only "superseded", and the
client looks each identifier up. That costs a round trip on a rare path, and one proof format serves
receipts, retries and conflicts.

## Concurrent runs of `submit`

The [check of the promises](promise-check.md#findings) found two runs that both printed "saved" for one
payment: same stream, same sequence, equal bytes. A random default stream had only made that rare.

| Option | Decision |
|---|---|
| A random 128-bit reference at the start of a transfer's attachment | Taken. It needs no shared state, so it holds across hosts and against lagging replicas. It costs 16 B, and `--retry` needs the reference |
| A file lock for each stream, beside the key | Taken, because instruction files cannot be changed. It covers only running commands that share the file |
| Treat "superseded with equal bytes" as a conflict | Not enough: both runs can sign the identical bundle, and then both get "ordered" |
| A nonce in the bundle header | It would cover files on any host, but changes the wire and receipt formats. Not built |
| Submit again automatically after a conflict | Rejected. The run would have printed two identifiers. After a crash, a `--retry` of the first reports a conflict although the second may be saved, which invites a double payment |

That left instruction files and the SDK exposed, so the nonce was built after all, as the bundle header's
`writer_id`, and the reference was removed. It costs 8 B per bundle. It is per client, not per bundle,
because a retry cuts the instructions into other bundles. `retry` takes a token with the writer id instead
of the bare identifier. Keeping a retry by identifier and bytes fails in both directions: the loser of a
race would get the winner's receipt on retrying, and a retry that overtakes its original from another
process would give the original a conflict, whose remedy is to pay again.

## Failover

- Trying candidates one after another costs a whole timeout for each paused one, and a third of them may
  be. The client probes three at once and takes the first healthy answer.
- Skipping only the replica that has just failed is not enough: two liars that answer probes fastest
  would take turns for ever. Hence an avoidance that doubles.
- Skipping every avoided replica is wrong too: after a stall of the whole log, all live replicas are
  avoided and only the dead ones remain. A search therefore covers every replica, best first.
- The timeout can expire just before a slow replica answers, so the previous call stays open.
- Progress is counted for each stream. Counted for the call, it would let a replica censor one stream.
- gRPC's reconnect backoff grows to two minutes. The client discards a failed channel instead.

## Measurements

Eight replicas in two committees with the lab's defaults, on a shared 32-core machine whose load average
was between 60 and 260 from other work. Each row is one run of `tierlog bench`, so these show that the
mechanisms work and are no benchmark.

| Run | Result |
|---|---|
| 120,000/s for 15 s, warm replicas | p50 349 ms, p99 928 ms. The bench process used 40 s of CPU, with JVM start and payload generation |
| 120,000/s for 10 s and for 20 s, load average 100 to 120 | Fell behind: p99 5.8 s and 16.9 s, with the generator itself 1.5 s and 5.6 s late |
| 20,000/s; crash of the busiest member's replica, then a 4 s pause of the second's | Worst latency under 1.8 s around the crash, and under 2.0 s for the paused replica's member |
| The same, with the machine more loaded | p99 4.4 s, from the crashed replica's member; its JVM took 9 s to start |
| The same on cold replicas, at load average 260 | p99 6.3 s, which broke the 5 s promise; the first late instructions were sent before the first fault |

The two slow fault runs were not profiled. CPU starvation is the likely cause. A failover resends every
unanswered bundle, which may add to an overload; that remains to be measured on an idle machine.
