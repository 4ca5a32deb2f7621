# Bug 50: governance accepted parameters with no way back

**Found by** two independent model testers.

**How it showed.** `resend_timeout_ms=2` locked out every client, the command that would correct it included. `block_timeout_ms=5` on
continental links stopped the log. `block_timeout_ms=30000` made every healthy replica fail `/servingz` for a third of the time.

**Cause.** `Parameters` allowed each time from 1 ms to ten minutes, although nothing derives such values. The idle block interval was half
the timeout, while the health checks expect a commit every 10 s.

**Fix.** `ParameterLimits` has one table of limits. `GovernanceProposal.verify` refuses changed parameters outside it, so `propose`, `sign`,
`submit` and every voter do. A configuration that already holds such a value decodes and hashes as before, and replicas and clients run
with the nearest limit. An idle log commits at least every 6 s.

**Rejected.** Tighter checks in the constructor of `Parameters`: existing logs and receipts would no longer decode. A longer back-off alone: it helps
neither clients nor the retries that a round trip of 1 ms paces.

**Test.** `GovernanceRecordTest.aTimeOutsideItsLimitsIsRefusedAndIsClampedIfALogHoldsIt`. On real processes, release 0.2.0 also ordered
`resend_timeout_ms=2`, `block_timeout_ms=5` and `block_interval_ms=500000` on three loopback clusters. After the upgrade each saved a payment and ordered the correction.

**Cost.** A cluster in one rack can no longer order timeouts below 700 ms, and one that has done so now replaces a silent leader after 700 ms. A longer
round trip or interval may need a longer `resend_timeout_ms` in the same proposal. The parameters of a genesis are used as they are.
