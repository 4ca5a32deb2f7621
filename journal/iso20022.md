# ISO 20022 and encryption

## Keys

| Option | Decision |
|---|---|
| A new encryption key for each member | Cleanest, but a released cluster could encrypt nothing until every member had ordered a governance record |
| The Ed25519 client keys in their X25519 form | Taken. They are already published, rotated and present at each gateway. The price is that retired client keys must be kept |
| HPKE for each message | Four scalar multiplications for each payment; not built |
| A content key that is wrapped once an hour, and repeated in each message | Taken. Each message still decrypts alone, for 166 B |

Encryption is randomized, so a retry has other bytes. A digest of the plaintext in the log would let any member test guesses, and
a keyed one needs a secret that survives rotation. The digest therefore exists only in the key table, and a rebuild decrypts. It
omits the group header: a corrected file has a new `MsgId`, and its settled transactions would otherwise be reported as conflicts.

## Compression

DEFLATE with a preset dictionary is in the JDK and in every language's standard library, and adds no native library to the SDK. The dictionary is 3 KB of empty elements in schema order. Generated messages shrink from 2,113 to 495 B, and 32 public
Fedwire samples from 3,080 to 457 B, so the generator does not flatter the ratio.

| With that dictionary, 30,000 messages, one busy core | Size | CPU time |
|---|---|---|
| DEFLATE 6 (taken) | 494 B | 57 µs |
| DEFLATE 1 | 586 B | 45 µs |
| Zstandard 3 | 557 B | 14 µs |
| Zstandard 5 | 510 B | 26 µs |

Zstandard is faster for the one bank that compresses, but 300 replicas relay, hash and keep every byte.

## Parsing

Prowide's model checks names and types and writes the pacs.002, at the cost of 60 MB of jars. It does not produce the stored message: its
output could change with the library's version or the host's time zone, and a retry would become a conflict. A streaming pass writes a
canonical copy of each transaction, and other threads bind that copy. The generator's messages and the pacs.002 validated against the ISO schemas,
and all 32 public samples settled.

Of 20 variants of the example file, 11 were replays, and the empty file got a 400. Eight changed the text of a customer's name, one of them to a no-break space,
and got `AM05` with the index of the original.

## The load generator

The sender's thread first created each message, at 20 µs for the text and 57 µs for compression, which limits a shard to about
13,000/s. The busiest of eight shards needs 42,000/s. Creating the whole run beforehand would take 1.7 GB a minute, so the common pool works
65,536 rows ahead instead. One generator then held 42,000/s with a send lag of 14 ms at p99 (one run, on eight busy cores that it shared with four
replicas), at 112 µs of process CPU time for each message.

## The file of 100,000 through a kill

It first took 23 to 32 s on six busy cores. A file is read whole before anything is submitted, so that a truncated one pays nothing, and both
gateways read it cold. One read costs 27 to 34 s of CPU time cold and 18 to 21 s warm, of which the sequential pass is 3 s and
compression with encryption 5 s.

| Change | CPU time of one warm file |
|---|---|
| First version, with a new JAXB unmarshaller and cipher for each transaction | 44 s for the whole request, at a load average of 230. The collector had 38% of the process's time |
| One of each for a thread (taken) | 18.0 to 19.2 s for the read alone, so not the same measure |
| Interned namespaces in the parser | 17.9 to 20.6 s: no gain |
| That, and compression level 2 instead of 6 | 18.0 to 19.2 s: no gain |

Timestamps in the standby then showed that the reads were only half of the time. One run on eight busy cores:

| Step | Time | Change |
|---|---|---|
| Each read | 4.2 s | A sample file at the start; less inlining, which halves C2's time; threads of its own, because the common pool clears thread-local parsers and deflaters |
| The takeover, during the second read | 2.7 s, and up to 6 s in other runs | The fence no longer waits for the table update. Recovery fetches the next page while it decrypts the last on all cores |
| Saving | 2.9 s | 50 batches in flight instead of 32 |
| Certified outcomes | 2.0 s | None. A state is certified every fourth block, and the log is idle by then |
| The pacs.002 | 0.9 s | The sample file |

Three alternating runs on 14 cores took 14.5 to 19.8 s before these changes and 12.1 to 12.6 s after. The replicas' code also changed between the two.
The steps were not timed apart, but recovery, the threads and the inlining alone had gained nothing (14.7 s against 13.4 and 14.9 s): the takeover and the
second read overlap, so both must shrink. Parallel recovery of every page made `ExactlyOnceTest` take 68 s instead of 15 s, hence the threshold.
The parallel collector saves a fifth of a read's time, but ZGC stays for p99. A quarter of the mapping threads' Java samples are JAXB setting and removing a
thread-local for each element.

Not tried: binding only the elements that decide the payment, which would stop checking the customers' details; and submitting while
reading, after which a 400 would no longer mean that nothing was paid.
