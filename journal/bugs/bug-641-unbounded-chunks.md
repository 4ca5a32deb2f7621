# Bug 641: relays forwarded a lying leader's chunks without bound

**Found by** a model tester. A relay kept only one incomplete bundle, but any signed chunk at a greater height began a new one and was passed on
to every replica. The quotas counted only batches.

**Fix.** Chunks have the quota of unordered batches, three lane windows, and each ordered byte of the lane frees one byte of it. It is shared by all
relay parents, because the leader chooses those. A first chunk counts as full, so one-byte chunks cannot buy more signature checks.
A liar can still waste as many bytes as it has ordered.

**Test:** `SourceQuotasTest`.
