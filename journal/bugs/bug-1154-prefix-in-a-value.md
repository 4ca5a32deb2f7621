# Bug 1154: a settled transaction got AM05 with another prefix inside a value

Fixed. **Found by** a review of [bug 280](bug-280-prefix-in-type-name.md), which resolved prefixes only in `xsi:type`.

**Cause.** Without the foreign schema, a qualified name in a value cannot be told from text.

**Fix.** It need not be. A transaction is a retry if it equals the stored one literally, or after each declared prefix in its values is replaced by its namespace. A retry that needs one rule for one value and the other for another still gets `AM05`.

**Cost.** A transaction that declares a prefix is digested twice, which was not measured.

**Test.** `IsoRetryTest.repeatsTheFirstStatusWithAnotherPrefixInAnyValue`.

**Checked afterwards.** Without the second digest it fails.
