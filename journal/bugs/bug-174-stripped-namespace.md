# Bug 174: after the upgrade, a settled transaction got AM05

**Found by** an independent model tester. Version 0.2.0 settled a transaction whose supplementary data had a namespace with a trailing space. Its retry at an upgraded gateway got `RJCT AM05`.

**Cause.** 0.2.0 stored the namespace without the space, and the comparison with the stored message ignored outer spaces only in values.

**Fix.** It also ignores them in an element's namespace.

**Test.** `IsoRetryTest.repeatsTheStatusOfWhatThePreviousVersionStoredWithAStrippedNamespace`. **Cost.** None.
