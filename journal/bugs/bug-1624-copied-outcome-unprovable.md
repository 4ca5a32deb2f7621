# Bug 1624: a copied outcome above lost ones could not be proven

Fixed. **Found by** `LostBlockTest`, once replicas stored their states at different heights.

**Symptom.** All replicas had lost a range of outcomes, and one of them the next as well. It copied that one from a peer, but could serve it neither to clients nor to a new disk.

**Cause.** It kept the leaf, and discarded the verified hashes to its left. Those covered lost leaves, so it could not recompute them.

**Fix.** It keeps them. We first blamed the test's setup and narrowed its expectation, which an independent model reviewer rejected.
