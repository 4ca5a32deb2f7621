# Bug 1129: a move to an HSM made messages unreadable if it also added the decryption key

Fixed. **Found by** an independent model tester, on real processes, with the keys of 0.3.0.

**Cause.** The guard of bug 1008 looked at the new directory's decryption key. With `--rotate decryption` in the same command it passed. But no gateway can start with that directory before the proposal,
since its client key is not listed yet, so payments arrived for a key that no running gateway had.

**Fix.** `keygen` requires the decryption key in the source directory.

**Test.** `LostKeyTest.aMoveToAnHsmDoesNotChangeWhichKeyDecrypts`.

**Cost.** Such a member needs two proposals.

**Checked afterwards.** With the earlier condition it fails.
