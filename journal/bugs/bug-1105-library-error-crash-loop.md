# Bug 1105: an `OutOfMemoryError` from a library ended every replica at every start

Fixed. An independent model tester found it: a jar called `toPlainString` on the number `1e2147483647`. No replica stayed up, so governance could not replace the jar.

**Cause.** The guard against crash loops deleted its marker in a `finally` block. The marker survived only if the JVM halted first, which it does not for an error that Java code throws.
The guard also covered only blocks that were committed at the start, and a quick exit can lose the commit.

**Fix.** An `Error` leaves the marker. The guard covers 64 more blocks. A marker for every block would cost a file creation for each, for good.

**Test.** `CrashLoopGuardTest` crashes with such an error, above the committed height. It was written with the fix; the tester's script shows the failure before it.

**Cost.** Under a jar, a file is created and deleted for each of the first 64 blocks after a start. Not measured.
