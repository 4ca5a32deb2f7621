# Bug 262: `compactReceipt` relied on a discarded log's chain file

**Found by** a model developer, who looked for the mistake of bug 221 elsewhere.

**How it showed.** After a plan had discarded a boundary of the chain file, the SDK still removed a new receipt's boundaries, and the file supplied the wrong ones. Bug 211 had fixed that only for `submit`.

**Cause.** `EpochChainFile` counted the file's lines without comparing them, and appended the resumed log's boundaries to the discarded ones.

**Fix.** It compares their checkpoints. If one differs, it leaves the file alone and returns a self-contained receipt.

**Test.** `DiscardedReceiptTest.aReceiptStaysValidBesideTheChainFileOfADiscardedLog`.

**Cost.** Such a file is read again for each receipt. A new directory gives compact receipts again.
