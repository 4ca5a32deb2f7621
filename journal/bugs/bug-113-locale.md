# Bug 113: the genesis depended on the locale

**Found by** an independent model tester. Under `LC_ALL=C`, a non-ASCII name or seed gave another cluster id.

**Cause.** The JVM replaces the bytes of an argument that the locale cannot decode, and nothing checked for that.

**Fix.** Every command refuses such an argument, and formats numbers in the root locale.

**Test.** `FoundingCommandsTest.anArgumentThatTheLocaleCouldNotDecodeIsRefused` failed before the fix.

**Cost.** None.
