# Bug 323: a failed upload is reported as an invalid pacs.008 (open)

**Found by** an independent model tester, in 2 of 2 runs: SIGTERM during an upload that paused for a second gave 400 for a valid file that had settled.

**Cause.** The XML parser wraps the stream's `IOException`, and `PaymentFile.read` reports every parser exception as a malformed file.

**Fix.** None tried. **Test.** None.
