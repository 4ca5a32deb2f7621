# Bug 870: forged lane certificates restarted the order deadline

**Found by** an independent model tester, by reading.

**Cause.** A replica times a lane's highest commit certificate without verifying it. When the reminder found that one forged, it cleared all of the lane's times.
Each liar could thus shield a leader of tier 2 that censored the lane for one more block timeout: over a minute with 99 liars.

**Fix.** The replica drops only the forged certificates. If no time is left, it verifies until it finds a valid certificate, and times that one.

**Test.** `InclusionMonitorTest.forgedCertificatesRestartTheOrderDeadlineOnlyOnce`.

**Cost.** One step may verify a forgery of each liar, once in an epoch.
