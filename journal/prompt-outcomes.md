# Certifying outcomes promptly

**Problem.** A bank can act only on "settled", which needs a certified state. Among 28 members, that followed the receipt by 1.3 to 2.1 s at two instructions a second, and by 0.3 to 1.2 s at 10,000/s
(p99 over p99, three runs on a quiet 32-core machine). See [bug 1520](bugs/bug-1520-quiet-log-settles-late.md). The target was 250 ms, and the aim 100 ms.

## What was built

| Wait | Before | Now |
|---|---|---|
| For a block with a digest | Up to three blocks, or eleven under load | None below 3,000 instructions a block. The interval then doubles with the size, up to eight |
| For the statuses of a quorum | The next vote, or an idle interval | The next vote. With no block in flight, a status leaves at once |
| For a block that names the state | The next instruction, or an idle interval | New outcomes are worth a block |
| For its commit | The same again | That block counts as content, also for the collectors |

A state "adds outcomes" if its log size has grown. The application's digest is no measure: one that stored the time would keep the log from ever idling.
The interval is a rule of execution, since a voter must have the digest that a leader names. It therefore changes only in protocol version 6.

**Result.** Among those 28 members the gap fell to 229 ms at 10,000/s and 238 ms at two a second, in one run each. The second figure showed that the immediate status was never sent:
it waited while any block was uncommitted, and the last one always is. With that fixed, four members on one busy machine had a gap of 92 ms at two a second. The 28 were not measured again.

**Cost.** At 120,000/s in blocks of 6,000 and a million accounts, `bench ingest` spent 0.03 core on digests. A lone instruction takes four blocks instead of two.

## Why 100 ms is missed

An outcome needs a status and two more rounds of tier 2, which is about 125 ms of propagation on the continental network.

| Not built | Gain | Why not |
|---|---|---|
| The leader names its own state without statuses | About 25 ms | Votes would wait for execution. A non-deterministic application could stop the log, since the leader would not see the contradicting digests |
| Executing a block once it is certified | About 50 ms | A view change can abandon it, and applications cannot be rolled back |
| More than a third of all members sign the digest directly | About 100 ms, so it would meet the aim | A second kind of proof in every client and verifier, and one more signature and message from each replica for each block |

## What the change uncovered

Several tests of recovery plans had relied on the layout of blocks. Two real faults showed: [1620](bugs/bug-1620-commit-reads-the-archive.md) and [1621](bugs/bug-1621-events-of-a-halted-source.md).
[Bug 1622](bugs/bug-1622-installed-snapshot-not-offered.md) became more likely, and is open.
