# Assumptions about libraries and the file system

A model that wrote none of the code read each assumption against the source named beside it. "Fixed"
rows have a test.

## blst

Source: blst's `src/aggregate.c`, `src/e1.c`, `bindings/blst.hpp` and `bindings/blst.swg` at 2f0382c, and
the source jar of jblst 0.3.17. `BlstSchemeTest` runs the cases against the shipped binary.

| Assumption | Source | Verdict |
|---|---|---|
| Parsing rejects unreduced coordinates and points off the curve, so a signature has one encoding | `POINTonE1_Deserialize_BE` | Holds. It ignores the three flag bits, which `parsePoint` checks first |
| `aggregate` and `mul_n_aggregate` check the signature's subgroup | Both pass `sig_groupcheck = 1` | Holds. Only the sum is checked, which is all that a certificate carries |
| They do not check the key's subgroup, and `core_verify` does | `pk_groupcheck` is 0, and 1 | Holds. A key passes `verifyPossession` in `genesis`, `format` and `config validate`, or in a governance record |
| Keys that sum to infinity verify nothing | `BLST_PK_IS_INFINITY` | Holds |
| An infinite signature is rejected | blst *skips* one | Holds only because `parsePoint` refuses the infinity flag |
| Adding a point to itself works | `add` is `blst_p1_add_or_double` | Holds |
| A weight of any length is used in full | The scalar typemap takes the `BigInteger`'s bytes | Holds. A weight of 0 would mean no weight, and `drawWeight` adds 1 |
| There is no native memory to free | Values are `long[]` | Holds |

## Ed25519

Source: Corretto provider 2.5.0 (`EvpSignatureRaw`, `EvpSignatureBase`, `csrc/sign.cpp`) and the AWS-LC 1.47.0
that it pins (`curve25519.c`, `curve25519_s2n_bignum_asm.c`).

| Assumption | Source | Verdict |
|---|---|---|
| All replicas accept the same signatures | S must be below the order; the equation is cofactorless; R is compared as bytes | Holds. There is no batch verification. `verificationIsCofactorless` (43d272a) pins it across upgrades |
| A key of small order is rejected | No such check | `NativeEd25519Scheme` has its own list |
| A malformed key or signature gives `false` | `verifyRaw` returns false or throws `SignatureException` | Holds |
| A failure leaves the thread's verifier usable | `engineReset` in `finally`, and on each `initVerify` | Holds |
| The next key frees the previous one | `releaseEphemeral` | Holds |
| A message may have 1 MiB | The buffer's limit | Holds. Bundles and broadcasts are hashed first, and a roster is under 1 KB |

## Netty

Source: Netty 4.2.21.

| Assumption | Source | Verdict |
|---|---|---|
| No message refers to a pooled buffer | `FrameDecoder` copies, and both handlers release in `finally` | Holds |
| A write to a closed channel releases its buffer and fails its promise | `AbstractUnsafe.write` | Holds |
| Another thread may call `setAutoRead(true)`, and reading resumes | `DefaultChannelConfig`: an atomic flag, then `read()` | Holds |
| A handler that is added before gRPC's can replace the allocator | `ServerBootstrapAcceptor` sets options before registration, which runs the initializer | Holds |
| TLS stops reading when auto-read is off | `SslHandler.readIfNeeded` | Holds, once a read has produced plaintext |
| A handshake timeout of 0 turns it off | `applyHandshakeTimeout` | Holds |
| Every handshake calls the trust manager | TLS 1.3 session tickets are on by default | Not relied on between replicas: `identifyPeer` looks the certificate up again after each handshake |

## gRPC

Source: grpc-java 1.85.1.

| Assumption | Source | Verdict |
|---|---|---|
| Its limits bound a connection's memory | They apply to one message or call | **Fixed** in 3d980f7 |
| Responses use the channel's allocator | `NettyServerStream` | Holds |
| `onNext` after a cancellation does not throw | `ServerCalls`: only with a cancel handler | Holds. Every streaming call sets one |
| A write to a call that gRPC has closed throws `IllegalStateException` | `ServerCallImpl` | Holds. `SubmitCall` catches it |
| `request` is thread-safe; `isReady` is advisory, with a threshold of 32 KiB | `CallStreamObserver`, `AbstractStream` | Holds |
| The size limit also applies after decompression | `MessageDeframer` | Holds |

## Netty and gRPC in the code since `95965c7`

Source: the source jars of `grpc-api` and `grpc-stub` 1.85.1. The other classes were read in later snapshots,
grpc-java 5966d30 and Netty 5d67df6 (4.2.23), because their source jars were not available.

| Assumption | Source | Verdict |
|---|---|---|
| A channel to a bad host fails its calls | `Grpc.authorityFromHostAndPort` throws for a host that a URI cannot have, such as `bank_1` | **Fixed.** `BoundaryFetcher`, which replicas run against any member, did not catch it, and `keygen` accepted such a client address. The SDK and gateways followed with [bug 44](bugs/bug-44-underscore-host.md) |
| The call quota bounds the submit thread's queue | `ServerCalls`: a cancellation frees the quota at once | **Fixed.** Since a member over its budget waits, the requests of its cancelled calls stayed queued |
| A malformed request costs no log space | Observed in `SubmitApiTest`'s run: gRPC logs a stack trace for each. `GetBoundaries` needs no token | **Fixed** by `GrpcLogHandler` |
| Delayed tasks end with their executor | `ScheduledThreadPoolExecutor` runs them after `shutdown` | **Fixed.** A peer in debt could delay a stop by 5 s |
| A socket that the peer has closed is read although auto-read is off | `AbstractEpollChannel.epollRdHupReady` | Holds. `Inbox` has a second bound for it |
| A delayed task runs only after the loop has polled its sockets | `SingleThreadIoEventLoop.run`; `runAllTasks` fetches delayed tasks once | Holds |
| A transport filter's attributes reach every call | `NettyServerHandler.onSettingsRead` | Holds |
| A unary `onNext` after a cancellation does not throw | `ServerCalls` | Holds, so `PeerService` needs no cancel handler |
| `halfClose` and `sendMessage` throw after `cancel` | `ClientCallImpl` | Holds. The failover forgets a failed call |
| `RESOURCE_EXHAUSTED` from a gateway's writer means overload | `MessageDeframer` also uses it for a message over the limit | Holds: a request has about 4 MiB at most, of 8 allowed, and a response 1,000 short rows |
| A server bounds its connections | `NettyServerBuilder`: by default neither idle time nor calls are limited | Holds for replicas, by `ClientConnections`. Holds for a gateway's ports since [bug 53](bugs/bug-53-gateway-grpc-memory.md) |

## File system

Source: JDK 25's `FileChannelImpl` and `FileLock`. Rows marked POSIX rest on its usual rules, not on a
source that was opened.

| Assumption | Source | Verdict |
|---|---|---|
| A write may be short | `implWrite` | Holds: all writers loop. After a short direct write, an unaligned offset throws and stops the store |
| A failed sync must not be retried | POSIX | Holds: `FailStopDisk`, and `LogRepair` writes the unsynced tail again |
| Closing any channel of a file may release its lock | `FileLock` | Holds: `LOCKED_DIRECTORIES` |
| A new name needs a directory sync | POSIX | Holds for segments, checkpoints, snapshots and the archive |
| | | **Fixed** for `format`'s marker. A power cut could have lost it, and allowed a second `format` after a lost disk |
| | | **Fixed** for the key directory's own name, and for descriptors, the genesis and proposals, whose content was not synced either |
| `Files.size` bounds a read | POSIX: it is 0 for a pipe or a device | **Fixed**: `SmallFiles` reads one byte past the limit |

Receipt files are not synced, since `read --id` fetches them again. The store syncs the name of a data
directory only if it creates that itself.

## Changes since release 0.1.0

A second model read the code that is new since `95965c7`. Sources: JDK 25.0.3's `src.zip`, and Linux's `fsync(2)` and `link(2)`.

| Assumption | Source | Verdict |
|---|---|---|
| A missing high-water mark does not exist | `Files.exists` is also false after any other error | **Fixed.** An unreadable mark let a directory from before the first mark be adopted again |
| A token file that exists is durable | `fsync(2)`: not until its directory is synced | **Fixed, without a test.** After a kill between the link and that sync, the next run sent under a token that a power cut could lose |
| Only the appender opens the epoch chain while it is locked | `FileLock`: closing any channel may release it | **Fixed, without a test.** A reader in the same process could release it |
| Without a recorded creation time, the JDK reports the modification time | `UnixFileAttributes.creationTime` | Holds. The mark's identity is then only its inode, which `docs/reference/recovery.md` now states |
| A file key is the device and inode | `UnixFileKey.equals` | Holds. The guarded segment and the lock stay open, so neither inode is reused |
| An atomic move replaces its target | `UnixFileSystem.move` calls `rename` | Holds. The mark, an archived segment and a restored segment are each synced before it |
| A link never replaces a file | `link(2)` | Holds, so one of two concurrent runs stores its token |
| A channel's output stream completes short writes | `ChannelOutputStream.writeFully` | Holds. The mark has its own loop |
| A failed sync is not retried | `fsync(2)` | Holds for data: the mark and an upload start over in a new file. The archiver does retry a failed directory sync |
| A descriptor that is opened after a write learns of its failure | `fsync(2)` promises that only for those already open | **Fixed, without a test.** An archive upload was synced only after reopening. Without direct I/O, the read-back would have come from the page cache |

The blst and Ed25519 versions, and the code that parses and verifies with them, are unchanged, so the tables above were not
reread against those sources. The new uses fit them: a governance key has a proof of possession that is checked wherever the vote key's is,
recovery plans and gateway tokens have domains of their own, and a commit vote differs from a vote in its signed bytes.

## Lying peers: hubs (5bbd660) and rosters (1b8f56f)

| Input | Result |
|---|---|
| Tier 2's leader names any members in a broadcast, or repeats it | **Fixed.** Every replica forwarded each copy, of up to about 300 KB, to up to 1,000 entries. That fills the 1 MiB control queues that complaints use. With 250 lanes, the statuses of so large a group could also exceed the message limit. A hub now forwards only what is new to its engine, to its own group |
| The leader gives a lagging replica a chain of large blocks, and requests it | **Fixed.** The answer was bounded by count only. Above 5 MiB the transport throws, which stops the replica. The simulator had no message limit, and now has the transport's |
| A hub forges votes or statuses | An invalid share bypasses the hub. A false height only selects among the leader's own batches and states |
| Rosters without end, or with slots out of range | 32 are kept for a lane. The first invalid one ends the checks for its sender |
| Subscriptions, pauses and exemptions | One entry for each member |

A one-off run sent 22,197 decodable mutations of broadcasts, reports, statuses and rosters through four simulated
clusters of 105 members. No replica threw, and every instruction was saved.

The rate of such messages has since been bounded: [peer-budgets.md](peer-budgets.md).
