# Bug 323: a failed upload is reported as an invalid pacs.008

**Fixed in 0.4.0.** `Pacs008Reader` rethrows a failure of its input unchecked, so the parser never sees it, and `HttpRouter` answers 503 for any body that fails.
Test: `IsoRetryTest.asksToRepeatAnUploadThatIsCutOffOrOutlastsTheGateway`.

**Found by** an independent model tester, in 2 of 2 runs: SIGTERM during an upload that paused for a second gave 400 for a valid file that had settled.

**Cause.** The XML parser wraps the stream's `IOException`, and `PaymentFile.read` reports every parser exception as a malformed file.
