# Bug 332: a recovery plan revived a bundle that had lost a conflict

**How it ended.** Fixed under protocol version 4: every bundle signs its term. See [bundle-revocation.md](../bundle-revocation.md).

**Found by** an independent model tester, on four real replicas. A payment lost a conflict and was submitted under a new token. A plan dropped
both blocks, a liar ordered the losing bundle, and the payer repeated the new token. The payee got 5,000 for 2,500.

**Cause.** A plan revoked only gateways' bundles, on the argument that an identifier is ordered once. But one payment can have two identifiers.

**Tests.** `RevokedBundleTest`.
