# Bug 129: the distinct names of one pacs.008 exhausted the heap

**Found by** an independent model tester. A file of 1,066 MB declared another namespace prefix of 500,000 characters in each transaction,
and the gateway ended with `OutOfMemoryError`.

**Cause.** The parser's symbol table keeps each distinct name until the document ends, and the memory quota did not count it.

**Fix.** `NameChargingReader` charges the quota for each distinct element name, attribute name, prefix and target of a processing instruction.

**Test.** `Pacs008ReaderTest`.

**Cost.** One hash look-up for each name; its time was not measured. A file whose names exceed the quota is refused.
