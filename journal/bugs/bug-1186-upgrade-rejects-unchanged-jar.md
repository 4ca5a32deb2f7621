# Bug 1186: the upgrade to version 5 rejected an unchanged jar's instructions

Fixed; no release had it. **Found by** an independent model tester of the fix of bug 1010, on real processes. A cluster of 0.4.0 with one jar followed the upgrade steps.
Its running gateway, a program's instructions in flight and a stored token all got `wrong_application`, which used up their keys.

**Cause.** A bundle without an application counted as the ledger's, and no bundle of version 4 has one.

**Fix.** It counts as one for the application that ran just before version 5, which keeps the id 0 in that cluster. Nothing is signed again at the activation.
Revoking all bundles of version 4 instead would have left stored tokens without a meaning.

**Test.** `BundleApplicationTest.aClientOfAJarContinuesAcrossTheActivationOfVersionFive`, whose unsent token failed before the fix.

On real processes, the tester's script holds unchanged at `4468b69d`: the running gateway of 0.4.0 had all 566 instructions accepted, a program on the new SDK all 1,094, the stored token was accepted, and the audit passed.

**Cost.** None measured. If such a cluster returns to the ledger, its bundles have 8 bytes more.
