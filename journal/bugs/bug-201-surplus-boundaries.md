# Bug 201: the TypeScript verifier accepted surplus boundaries

**Found by** reading, from an independent model tester's lead. A receipt with any text after its last boundary passed, though the Java verifier and docs/reference/formats.md reject it. It proved nothing false.

**Cause.** The verifier cut the list at the certificate's epoch, for the sake of chain files.

**Fix.** Only a chain file is cut. A plain receipt needs the exact number, and every boundary of an outcome receipt is verified. The example does not read `block_proof`, so it accepts later valid boundaries there.

**Test.** Two alterations in `receipt.test.ts`, which failed before the fix.

**Cost.** An outcome receipt's boundaries are verified once more.
