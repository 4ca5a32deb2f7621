# The application interface

## Problem

An independent model tester tried tierlog as a bank would, and could not adopt it. The ledger was wired into the replica. Shadowing its
class did commit, but clients refused the unknown outcome codes, there was no query, and one immediate outcome cannot say "queued,
settled later". The author also had to write a Merkle tree and snapshots.

This entry holds the design for all of that. [running-a-jar.md](running-a-jar.md) has loading, failures and clients, and the last section here what is not built. [merkle-state.md](merkle-state.md) has the state and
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
traffic. An event names its instruction's index, so a payment costs about 3 bytes for each party, and a feed adds the instruction and its proof.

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
| An `Error`, also as the cause of an exception | Execution stops, and the runtime refuses every later call and snapshot | It may happen on one replica only |

An application that catches the abort still gets no outcome, because the runtime checks the signal again after the call. One that
catches `Throwable` around an `OutOfMemoryError` diverges, and is stopped by the digest check.

**The test kit has two halves.** `ApplicationTester` runs each block twice, once after a simulated restart on a new thread. That cannot find
what is constant in one JVM, such as the iteration order of `Set.of`, the locale or the environment. `DeterminismScanner` finds those in the class files.
Neither finds a `HashMap` that is keyed by an enum and iterated. A second run in a child JVM would.

## Designed, and not built

1. **Field layouts** in `Schema` for keys, values and events, so that a command prints more than hexadecimal.
2. **Generic member attributes.** `account_count` and `opening_balance` are still fields of `Member`, because released geneses hash them there.
3. **A feed with instructions** has since been built: see [member-feeds.md](member-feeds.md).
4. **A state above the heap.** A frozen page can become a reference into the mapped snapshot file, and `prefetchRows` the place where it is read.
   A download should also keep its verified chunks when it changes source.
5. **The gateway:** an envelope with the idempotency key for opaque instructions, HTTP and gRPC calls for the ledger's new instructions, and a pacs.008 as one leg in its own currency.
6. **A factory of the built-in ledger for each protocol version,** once its rules change again.
