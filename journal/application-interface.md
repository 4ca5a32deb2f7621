# The application interface

## Problem

An independent model tester tried tierlog as a bank would, and could not adopt it. The ledger was wired into the replica. Shadowing its
class did commit, but clients refused the unknown outcome codes, there was no query, and one immediate outcome cannot say "queued,
settled later". The author also had to write a Merkle tree and snapshots.

This entry holds the design for all of that. The last section lists what is not built yet. [merkle-state.md](merkle-state.md) has the state and
its measurements, and [settlement-rules.md](settlement-rules.md) the ledger's rules.

## Modules

| Module | Has | Depends on |
|---|---|---|
| `tierlog-application` | The interface | Nothing but the nullness annotations |
| `tierlog-protocol`, package `state` | Pages, proofs, the schema table and feed batches: what a client verifies | The interface, for `Table`, `Query` and `Row` |
| `tierlog-runtime` | The trie, transactions, feeds and the test kit | The protocol. Not the core, so an author's tests need no replica |
| `tierlog-ledger` | The settlement application, the legacy ledger, and the adapter to `StateMachine` | The runtime, and the replica's executor |

## Decisions

**A jar in the replica's process.** A socket protocol would allow any language and a real kill switch. But a transfer makes four
accesses to the state in well under a microsecond, so the state would have to live in the application's process, and every author would
write proofs and snapshots again. WebAssembly would give deterministic metering; it needs a second toolchain and a second runtime.
Neither was measured. Two thirds of the members sign the jar, so the threat is a mistake and not malice.

**An application has no state of its own.** A factory makes an immutable instance from the configuration, and everything mutable is in
tables. A restart, a snapshot and an upgrade are then one operation: a new runtime on a `StateSnapshot`. Only the genesis and a governance
record also call `applyConfiguration`, which is where a new version migrates rows.

**Settings are sorted printable text,** not opaque bytes. Members must be able to read what they sign, and `governance show` has no
jar. `checkConfiguration` is strict and runs before signing. `createApplication` must accept anything, since the log cannot take a record back.

**A query is a key range, and runs no application code.**

| Option | Why not |
|---|---|
| The application computes the answer | Nothing proves it |
| It computes the answer, and the replica proves the rows that it read | The client must run the jar to check the computation |
| More than a third of all replicas sign equal answers | 100 calls for each read, at one common height |
| The application maps a named query to key ranges | Without the jar, the client cannot tell that the ranges are the right ones |

A derived value, such as a total, is kept in a table. A query also cannot loop or throw on a read thread.

**The schema is in the state.** The runtime writes the names of outcomes, event types and tables into table 240. A client proves them
with an ordinary query, and a receipt can carry that proof, since its outcome proof already has the `applicationDigest`. Putting the
names in the genesis would repeat the jar, and the two could disagree. Ids from 240 belong to the platform.

**An outcome stays one byte.** Storage, transfer and receipts are unchanged. Anything more is an event. Each code is a success or a rejection,
and **a rejection rolls back too**. That removed all compensation code from the ledger: linked transfers execute their legs, and
return the first rejection.

**Events are addressed to members, and each member has its own accumulator.** The events of one block for one member are a leaf, and
the accumulator's peaks are a row of table 241. Leaves `i` to `j` with a Merkle range proof, and a state proof of that row, show that
nothing between them is missing. The leaf count shows whether `j` is the last as of a certified log size. The cost depends only on that member's
traffic. An event names its instruction's index, so a payment costs 11 bytes for each party, and a feed adds the instruction and its proof.

| Option | Why not |
|---|---|
| A hash chain for each member | A reader must fetch everything up to the head before it can trust anything, and an old event's proof grows linearly |
| An event root in each block's outcome leaf, and counters in the state | It changes the outcome format, its store and every receipt, for the same guarantee |
| Events as rows | The state would grow with history |

A rejected instruction has no events. Its sender knows it from its own streams, and nobody can fill another member's feed without a settled effect.

**Failures.**

| What happens | Result | Why |
|---|---|---|
| `RuntimeException` in an instruction; an undeclared code, table or event | Rollback, and `APPLICATION_ERROR` | Every replica sees the same. The message is logged and never certified, since the JIT compiler may omit it |
| `RuntimeException` in `endBlock` | The hook is rolled back, and execution continues | One poisoned row must not stop all payments, and governance can still upgrade normally |
| Any exception in `createApplication` or `applyConfiguration` | Execution stops | New rules must not run on unmigrated rows, and an undo log of 2^27 accounts is too large |
| An `Error`, also as the cause of an exception; a timeout | Execution stops, and the runtime refuses every later call and snapshot | It may happen on one replica only |

An application that catches the abort still gets no outcome, because the runtime checks the signal again after the call. One that
catches `Throwable` around an `OutOfMemoryError` diverges, and is stopped by the digest check.

**The test kit has two halves.** `ApplicationTester` runs each block twice, once after a simulated restart on a new thread. That cannot find
what is constant in one JVM, such as the iteration order of `Set.of`, the locale or the environment. `DeterminismScanner` finds those in the class files.
Neither finds a `HashMap` that is keyed by an enum and iterated. A second run in a child JVM would.

## Designed, and not built

In the order in which to build them. Version 4's formats may change until it is released.

1. **Pin and load a jar.** `ApplicationSpec` gains an optional SHA-256; without it, the application is the built-in ledger. A replica and `audit` look for
   `HASH.jar` in a configured directory, read it once into memory, check the hash, and load its `ApplicationFactory` service with a class loader that
   sees only the JDK and the interface. A replica that lacks the jar of its configuration refuses to start, and names the hash. `ApplicationMachine` then takes
   a factory, and moves out of the ledger's module. `SettlementLedger` becomes the switch between factories at boundaries, which it already is for the legacy ledger.
   The readiness query that admits a protocol version must also ask for the jar, and call `checkConfiguration`. Today only the commands call that.
   The built-in ledger's rules are pinned by the protocol version, so a later change of them needs a factory for each version.
2. **A watchdog.** `abortExecution` exists, but only the test kit calls it. A loop that never touches the state cannot be interrupted, so the
   execution thread must be a daemon that the replica can abandon. Heap exhaustion may kill any thread, so the process must exit. Before it executes a
   block for the second time, a replica writes a marker with the height and the jar's hash; after a start with that marker it orders, but does not execute.
3. **Replace a jar that has stopped execution.** Ordering must go on, and reach a boundary, while no state is certified: check that first. A proposal
   then carries `replaces_from_height`, which must be the latest checkpoint's `executedHeight + 1` in the block that records it. Every replica
   drops its uncertified states and outcomes, restores the certified state, applies the new factory and executes again. Clients have seen only certified
   outcomes, so none changes. An executor and `audit` read the boundaries ahead of the blocks, so they switch at that height and never run the faulty block.
   Test an endless loop, heap exhaustion and a throwing migration.
4. **Clients for any application.** `BlockOutcomes` and `OutcomeProof` leave `protocol.ledger`, and return the code. The SDK names it through the
   schema table, and a receipt carries that proof; the Node verifier needs `StateProof` for it. `Schema` should gain field layouts for keys, values and
   events, so that a command prints more than hex. The gateway needs an envelope with the idempotency key for opaque instructions, which the runtime strips.
   `account_count` and `opening_balance` move from `Member` to generic attributes, as `MemberInfo` already has them. The rest of `protocol.ledger`
   then becomes a module of formats that the SDK's ledger classes and the application share.
5. **Store and serve feeds.** `endBlock` returns the batches, and `ApplicationMachine` drops them. Store them and the accumulators' nodes beside
   the outcomes, with the same recomputation and transfer. A replica that starts from a snapshot has the peaks, so it can prove every later batch.
   To stay near the member's own share of the log's bytes, one answer must share the Merkle paths of the instructions of one bundle and block.
6. **Stream snapshots through the store and the source.** The runtime produces and loads chunks one at a time, and a download verifies each on arrival. But
   `ExecutionStore`, `CertifiedSnapshot` and `SnapshotSource` still take a list, with a limit of 1,280 MiB. A download should also keep its verified
   chunks when it changes source. For a state above the heap, a frozen page can become a reference into the mapped snapshot file, and `prefetchRows` the place where it is read.
7. **The ledger through the gateway:** HTTP and gRPC calls for the new instructions, with the key in their attachment, and a pacs.008 as one leg in its own currency.
   The gateway must also count opened accounts in a statement's memory quota.
8. **The example application and the guide,** then `lab up --application`, `bench` and `simulate`, and a settlement day under faults.
