# Bug 124: unfinished pacs.008 uploads exhausted a gateway's heap

**Found by** an independent model tester, whose 2,500 uploads each stalled within one transaction of 500 kB.

**Cause.** Text was charged only once its whole chunk had been read.

**Fix.** The reader charges the growth of its buffers before each wait for input, and each transaction is charged as soon as it is read.

**Test.** `IsoUploadTest`. **Cost.** Each file in progress counts at least 32 KiB more.
