# Bug 662: balances were unreadable after a return to the ledger

**Cause.** A client decided whether a state was the ledger's from the application of its last instruction. After a return from a jar, retroactive or not, it therefore refused every balance until
somebody had submitted another instruction.

**Fix.** It decides by the state's height, which is exact. A jar's state from before the latest change is a stale answer, so the replica waits for a later one, and the client asks elsewhere.

**Test.** `ChangedApplicationTest`. An independent model tester found the bug.

**What remains.** Boundaries do not show the index at which a retroactive upgrade starts. The outcomes of the instructions that the ledger has executed retroactively need `getOutcomeCode`, like a jar's.
