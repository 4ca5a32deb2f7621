# Bug 119: `read --receipt` refused a pipe

**Found by** an independent model tester, who tried to break the fix of bug 24.

**Cause.** An atomic replacement needs a regular file.

**Fix.** A pipe or device is written directly.

**Test.** `ReceiptFilesTest.aReceiptCanBeWrittenToAPipe` failed before the fix.

**Cost.** None.
