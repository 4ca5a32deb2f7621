# Bug 1280: one unsigned `FreshnessAnswer` ended a correct replica

Fixed before any release. **Found by** an independent model tester of the fix of bug 910, on real processes with one patched liar.

**Symptom.** A replica on an empty disk exited with 1 at every start. After 30 s without a quorum, replicas with intact disks did too.

**Cause.** The requester checked the proof before its certificate, and the proof's "block" could be a lane's batch, which the check cast. A certificate that commits nothing threw in the same method; that variant was found by reading.

**Fix.** The certificate comes first, and `verifyChain` refuses one that is no commit. `Proposal.decodeBlock` refuses a batch wherever a block is expected from a peer or a replica's API:
in both proofs, snapshot manifests, backfill's and followers' answers, span starts, audits and recovery reports.

**Why the fuzzer missed it.** Its check of accessors treats a batch as a valid variant of any proposal, and the crash needs a matching nonce and hash. It now fails on a batch in any field that is named as a block.

**Tests.** Two cases of `ProofFuzzTest` failed before the fix, and so did the first seed of `MessageFuzzTest`, at a snapshot manifest.
`freshness_answer_crashes_replica.py` holds unchanged, in one run of each mode.

**Cost.** An answer to an earlier nonce now costs one check of a certificate, at most once for each query.
