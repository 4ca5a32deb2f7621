# Bug 280: a settled transaction got AM05 with another namespace prefix

**Found by** an independent model tester, in 4 of 4 runs. A retry bound the namespace of an `xsi:type` in its supplementary data to another prefix, and got `RJCT`.

**Cause.** `ContentDigest` hashed the attribute's text.

**Fix.** It resolves the prefix. A name in any other value cannot be told from text without the foreign schema, so that stays a difference; `AM05` gives the first payment's index.

**Test.** `IsoRetryTest.repeatsTheFirstStatusWithAnotherPrefixInATypeName`. **Cost.** None: the digest is never stored.
