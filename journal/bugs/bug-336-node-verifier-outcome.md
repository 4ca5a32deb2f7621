# Bug 336: the Node verifier presented a failed payment as a transfer

**Fixed in 0.4.0.** Found by an independent model tester. For a receipt without an outcome, `verify.js` printed `valid` and `transfers`, although the payment had failed.

It now prints one line that ends in the proven outcome or in `outcome NOT PROVEN`, as `tierlog verify` does. The exit code stays 0 for any valid receipt, also as there.
`submit.js` asks for a receipt with the outcome. The test is in `receipt.test.ts`.
