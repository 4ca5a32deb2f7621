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

DEFLATE with a preset dictionary is in the JDK and in every language's standard library, and adds no native library to the SDK. Zstandard
was not measured. The dictionary is 3 KB of empty elements in schema order. Generated messages shrink from 2,113 to 495 B, and 32 public
Fedwire samples from 3,080 to 457 B, so the generator does not flatter the ratio.

## Parsing

Prowide's model checks names and types and writes the pacs.002, at the cost of 60 MB of jars. It does not produce the stored message: its
output could change with the library's version or the host's time zone, and a retry would become a conflict. A streaming pass writes a
canonical copy of each transaction, and other threads bind that copy. The generator's messages and the pacs.002 validated against the ISO schemas,
and all 32 public samples settled.

Of 20 variants of the example file, 11 were replays, and the empty file got a 400. Eight changed the text of a customer's name, one of them to a no-break space,
and got `AM05` with the index of the original.

## The file of 100,000 through a kill misses 15 s

It takes 23 to 32 s on six shared cores. A file is read whole before anything is submitted, so that a truncated one pays nothing, and both
gateways read it cold. One read costs 27 to 34 s of CPU time cold and 18 to 21 s warm, of which the sequential pass is 3 s and
compression with encryption 5 s.

| Change | CPU time of one warm file |
|---|---|
| First version, with a new JAXB unmarshaller and cipher for each transaction | 44 s for the whole request, at a load average of 230. The collector had 38% of the process's time |
| One of each for a thread (taken) | 18.0 to 19.2 s for the read alone, so not the same measure |
| Interned namespaces in the parser | 17.9 to 20.6 s: no gain |
| That, and compression level 2 instead of 6 | 18.0 to 19.2 s: no gain |

Not tried: binding only the elements that decide the payment, which would stop checking the customers' details; and submitting while
reading, after which a 400 would no longer mean that nothing was paid.
