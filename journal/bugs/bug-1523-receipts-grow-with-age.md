# Bug 1523: each of a gateway's receipts had the whole epoch chain

**Found by** an independent model tester.

**Symptom.** A receipt had 372 KB after 480 epochs, and the gateway served 300 to 500 a second where a new cluster served 3,000.

**Cause.** A receipt that verifies from the genesis alone needs one certificate for each epoch, and the gateway offered no other form.

**Fix.** `omit_chain=true` gives the compact form that `submit` writes, and `/v1/epoch-chain` the file that it needs. `LongEpochChainTest` covers it.
The default stays self-contained: an existing program would otherwise archive receipts without their chain, and notice only in a dispute.
