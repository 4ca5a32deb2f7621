# Bug 122: another member's attachments exhausted the heap of the payee's gateway

**Found by** an independent model tester, who attacked the fix of bug 23. Each attachment inflated to one element name of 15 million characters, and a feed of 59 ended the gateway.

**Cause.** Woodstox merges each finished document's names into its factory, and bounds only their number.

**Fix.** Only the names of short transactions are kept. Files and attachments use a factory that keeps none.

**Test.** `IsoXmlTest`. **Cost.** A feed interns each message's names again. That was not measured.
