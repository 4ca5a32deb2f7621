# Bug 211: receipts did not verify beside a discarded boundary

**Found by** an independent model tester, who tried to break the fix of bug 136.

**How it showed.** A plan gave up a boundary that a receipt directory's chain file held. `submit` kept writing compact receipts there, which `verify` rejected. A valid receipt also failed if a discarded one preceded it in one `verify`.

**Cause.** A verifier accepted a second, different boundary of a known epoch, and went on with the first. `submit` thus checked its compact receipt against the client's chain, not the file's.

**Fix.** A file whose boundaries differ from the known ones is verified by its own. `submit` then finds the compact form invalid, and writes a self-contained receipt, as for a damaged chain file.

**Test.** `DiscardedCertificateTest.aReceiptIsVerifiedByItsOwnBoundaries` failed before the fix.

**Cost.** None.
