# Bug 400: `audit` took a made-up block as certified

**Found by** a model developer, while comparing the audit's checks with those of backfill.

**Cause.** A boundary may be committed through its descendants, so a record's certificate is verified against the last of those. The audit never checked that they
descend from the block. A source could change a block's header, and list the true block as its descendant. The checkpoint, and so the log root, still had to be true.

**Fix.** The descendants must form a hash chain from the block. **Test.** `AuditTest.rejectsABlockThatIsNoAncestorOfItsDescendants`.
