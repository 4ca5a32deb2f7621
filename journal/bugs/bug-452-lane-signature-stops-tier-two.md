# Bug 452: a lane's certificate could stop tier 2 after a power cut

**Fixed** (`FencingTest`). An independent model tester found it by reading.

A corrupted committee can keep a certificate of a high view with a vote of a member's earlier disk, and let the member's new disk recover in a lower view. Once a process's nonce had committed, that certificate made only its lane stale.
Before that it made tier 2 stale too. Shown after a power cut, it therefore kept an intact disk out of the roll call, and with a third absent or lying the log needed a recovery plan.
The test signs such a certificate directly.

A signature in a lane now affects only the lane, at any time. The price is one source of evidence against a rolled-back machine. The proof does not use it, and such a machine has also voted in tier 2, where its signatures still expose it.
