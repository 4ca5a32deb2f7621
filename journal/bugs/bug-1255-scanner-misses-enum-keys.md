# Bug 1255: the test kit missed an iterated `HashMap` with enum keys

Partly fixed. **Found by** a review of the journal.

**Symptom.** Such a jar passes the test kit, and its replicas can compute different states.

**Cause.** An enum constant's hash differs between JVMs, and both runs of `ApplicationTester` are in one.

**Fix.** `DeterminismScanner` reports a new hash collection that is assigned to a field or a local variable with enum keys, in a class that iterates any map or set.

**Not chosen.** A second JVM or class loader cannot take the factory object that a test passes in.

**Not found.** A collection without such a variable, a key that only contains an enum, and iteration in another class. The scanner is a check for mistakes, and the guide names these.

**Test.** `TestKitTest.findsIteratedHashCollectionsWithEnumKeys` failed before the fix.

**Cost.** A class that only looks keys up in such a map, and iterates another, is reported too. `EnumMap` removes the finding.
