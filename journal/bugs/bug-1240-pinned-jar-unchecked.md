# Bug 1240: nothing checked a pinned jar before version 5 was activated

Fixed. An independent model tester read it in the code.

**Symptom.** `governance propose --protocol-version 5` was accepted for a jar that needs a module that it sees only under version 4. By the code, execution then stops at the record.

**Cause.** The command loaded a jar only when the jar, its settings or the members changed. Version 5 changes what the same jar sees (bug 1004).

**Fix.** A proposal of another version scans the pinned jar like a new one, and creates its application under that version. So the jar must be installed beside the proposer's genesis file.
It cannot see a class that only an instruction loads.

**Test.** `PinnedJarTest`, which failed before the fix. **Cost.** None at run time.
