# Bug 70: `verify receipts/*` failed after the first epoch

**Found by** a model review, which ran the README's commands in a later epoch.

**Cause.** The pattern also matches the chain file, which is not a receipt.

**Fix.** `verify` skips its cluster's chain file among its arguments, and refuses to run on nothing else.

**Test.** `ReceiptFilesTest.verifyAcceptsAllFilesOfADirectoryButNotAChainAlone` failed before the fix.

**Cost.** None.
