# Bug 53: a small pacs.008 exhausted the gateway's heap

**Found by** independent model testers. A file of 320 KB with a long namespace, or one of 4 MB with a long group header, ended the gateway with `OutOfMemoryError`.

**Cause.** The limits bounded the input, but the copy repeated the namespace on each element and the header in each message, before any memory was charged.

**Fix.** Supplementary data keeps its prefixes, so it declares a namespace once. What each message repeats is bounded: the header, the message's own supplementary data,
and inherited namespaces. So are each copy and each rejection's text. A chunk counts the header for each of its transactions, and the chunks in progress are charged to the request.

**Tests.** `IsoValidationTest.storesASharedNamespaceOnce` and `boundsWhatEveryMessageRepeats`.

**Cost.** A header above 32,768 characters gets a 400. A large file takes about 8 MiB more of the 384 MiB.
