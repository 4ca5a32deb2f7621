# Bug 287: an adopter commits an archive's uncertified last block

**How it ended.** Adoption is deleted. [The import](../archive-import.md) stores a block only under a certificate, and `audit` names the blocks above the last one. See `ArchiveImportTest.ignoresAForgedLastBlockWithoutACertificate`.

**Found by** an independent model tester, in 2 of 2 runs. A liar's archive ended in a forged block without a certificate. `audit` passed up to the block before it, `adopt` took it, and the replica then exited at every start.

**Cause.** The audit verifies up to the last certificate, whereas a store takes every commit record as committed.

**Fix.** None tried. A segment that was sealed during a replay can end so too, so a refusal could strand an honest archive. Adoption should ignore the commit records above the last certified one.

**Test.** `AuditTest.verifiesEveryBlockThatAStoreTakesAsCommitted` is an expected failure. It shows only the audit's half. **Cost.** None.
