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

With one look-up for each identifier, this was the worst gap in `bench operations`: 37,500 retries of saved
instructions took 24 s (1,534/s, one run at load average 19), against 85,000/s for new ones. Each look-up
read a batch and hashed a bundle. A look-up can now return its bundle, which answers for the whole run:
17,000/s and 26,000/s at load average 50. Asking for one run after another would cost a round trip each when
the winners are tiny, so the look-ups of a round are spaced by the length of the runs seen so far.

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
- A stall is the age of the oldest bundle. Progress counted for the call let a replica censor one stream,
  and progress counted for each stream let it trickle.
- gRPC's reconnect backoff grows to two minutes. The client discards a failed channel instead.

## Resends after an outage

Counters in a throwaway build confirmed the suspected cause of the collapse after a restart of all replicas
(12 replicas and the generator on 4 shared cores, 300/s). The outage left about 2,800 bundles of four
instructions. The clients moved every 1.5 s and sent 28,000; the entry replicas forwarded 490,000, and
still 13,000/s after the clients had exited, because each kept the backlog of every client that had tried it.
9,000 instructions had no receipt 60 s after the load ended.

Backoff alone conflicts with leaving liars quickly, since the client cannot tell them from a slow cluster.

| Option | Decision |
|---|---|
| Let the linger grow while nothing gets a result | Taken. 1,070 bundles signed in a whole run instead of 2,590 |
| Send one probe bundle to several replicas, and the queue to the first that answers | Rejected. A liar wins that race with an honest replica's work, and then censors the rest |
| Add replicas by the oldest bundle's age, and shrink the window in the same step | Taken. Three censoring replicas in a row cost 2.7 s (fake replicas, no network delay) |
| Start each call with a small window that grows with its results | Rejected. A busy member would need four commits to get back to its rate. Slow start is paced by time |
| Shrink the window whenever results are slow | Rejected. A liar could throttle a client without ever being left |

`crash all` for 8 s at 200/s, continental network, one run each. The cores were shared with other work at a load
average of 60 to 68, and the restart itself took over 20 s in the first three rows.

| Version | Cores | Longest wait after healing | Bundles forwarded after the crash |
|---|---|---|---|
| Before | 6 | 14.8 s | 6,400 |
| This change alone, at the same time | 6 | 10.9 s | 1,900 |
| With the entry replica's own limits on resends | 6 | 13.3 s, with no receipt at all in the first 7.4 s | Not counted |
| The same | 12 | 2.9 s | Not counted |

The storm is gone, but P4's bound is still missed on 6 cores. In the second row the lanes changed leaders up to
11 times in 3 s while the JVMs were cold.

At 1,000/s on 12 replicas, the worst latency was 1.4 s with `falsify_replies` on three members' own replicas,
and 2.1 s with a paused replica and with `censor third:even`. At twice the capacity of one lane
(256 KB instructions), saved throughput stayed at 300/s of a possible 327/s.

## One busy member

An earlier run suggested a cap of 50,000/s for one member. The guess was gRPC's flow control, and it was wrong:
over the continental network one member held 80,000/s on two lanes with no change. With one committee the
cap was 104,000/s, which is one stream's burst of 2 MiB for each lane interval. The default is therefore at least two
streams; with it, 256 KB instructions reached 70 MB/s instead of 46 MB/s.

| Option | Decision |
|---|---|
| Avoid the copies in the entry replica's gRPC path | Not built. Hashing is three quarters of the submit thread's samples and its copy 6% |
| Spread a busy member over several entry replicas | Not built. Being the entry costs about 4 us for each instruction, so 0.12 core at 30,000/s. It would expose the busiest member to other members' lying replicas |
| Count the linger from a bundle's first instruction while others are in flight | Taken. By calculation, 300 members at 120,000/s sign 4,800 bundles/s instead of 5,900, and the longest linger stays 50 ms |

The command line spends its time loading 6,000 classes. `read --count 1` took 3.9 s, 3.5 s with C1 only, 2.4 s
with a dynamic class archive and 2.0 s with an AOT cache. None is used: the first run with an archive took
7.6 s, and the cache 13.8 s to build.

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

The two slow fault runs were not profiled. CPU starvation is the likely cause.
