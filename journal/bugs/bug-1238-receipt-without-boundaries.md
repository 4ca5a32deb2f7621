# Bug 1238: `--boundaries` took nothing from a default receipt

**Fixed;** no release has it. **Found by** an independent model tester, on real processes.

**Symptom.** A signer passed a receipt from after a revocation, signed a plan without that revocation, and the revoked key paid.

**Cause.** By default a receipt's boundaries are in a chain file beside it, and the option read only the receipt's own empty list.

**Fix.** It expands the receipt from that file, as `verify` does, and fails if the file is missing or too short.

**Test.** `CarriedChangesTest.aSignerLearnsOfAChangeFromAReceiptWithoutBoundaries`.

**Cost.** None.

**On real processes,** the tester's unchanged script held in one run.
