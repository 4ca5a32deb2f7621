# Bug 491: a resumed gRPC feed repeated legs

**Fixed** before any release had legs. Test: `ResponseSplitterTest.keepsTheLegsOfOneInstructionInOneMessage`.

**Found by** an independent model tester. A member received 500 instructions of 64 legs of one cent. A caller that stored each message's
`next_index` and resumed there credited 32,038 cents, while the balance rose by 32,000.

**Cause.** A page was split by size at any payment. A message that ended between two legs had their instruction's index as its `next_index`.

**Fix.** A message ends only between instructions. The 64 legs of one add less than 8 KiB to it.
A position of index and leg would also work, but every caller would have to store it.
