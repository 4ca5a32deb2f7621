# Bug 1254: an import that pruning overtook failed

Fixed. **Found by** two independent model testers, once each.

**Symptom.** `archive import` from an archive in use exited with 1, which means a forged or damaged archive.

**Cause.** It read the source's horizon once, before it asked the cluster for its epochs.

**Fix.** After a failure it reads the horizon again, and continues from there if that has risen. It gives up after 16 attempts.

**Test.** `OvertakenImportTest` failed before the fix.

**Cost.** None.
