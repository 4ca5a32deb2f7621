# Bug 1101: a gRPC feed of statement lines stopped for good after a large cut-off

**Found by** an independent model tester, on 0.4.0.

**Symptom.** 98,304 reserved legs expired with no instruction between them. `FollowStatementLines` sent their lines in one message of 5.9 MB,
which a default client refused at every resumption.

**Cause.** Those expiries share an index, and a feed resumed only at an index, so `ResponseSplitter` could not separate them.

**Fix.** Each event has its own cursor (bug 1022). If an index has over 20,000 lines, a message may end before any of its expiries, and has
that cursor as `next_cursor`. Smaller groups stay in one message, so `next_index` remains exact wherever it was before, except for groups
from 20,000 lines up to 4 MiB. A consumer that resumes at `next_index` inside a split group gets its first expiries again.

**Not chosen.** Delivering expiries at once, with cursors, would also bound the memory. On a quiet log, a consumer that stores `next_index`
would then repeat them at every restart until the next instruction.

**What remains.** `PaymentFeed` still returns all expiries of one index as one page, so the gateway holds their lines in memory, and the
HTTP feed sends them on one line.

**Tests.** `ResponseSplitterTest` and `MemberFeedTest`, which use the new cursors and were not run without the fix. The tester's script
`grpc_statement_lines_exceed_message_limit.py` holds unchanged.

**Cost.** One cursor for each event; not measured.
