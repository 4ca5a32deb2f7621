# Bug 118: healthy leaders of an idle log were deposed

**Found by** an independent model tester. It is a regression of the fix for [bug 41](bug-41-leader-certifies-no-state.md), and was never released.

**How it showed.** With `block_interval_ms=10`, `block_timeout_ms=5000` and no fault, tier 2 changed its leader 8 times in 120 s.

**Cause.** `CertificationMonitor` counted in block intervals, but the empty blocks that certify an idle log's state come every half timeout.

**Fix.** The limit covers six idle intervals too.

**Test.** `IdleLeaderTest`: two of its six parameter sets fail without the fix.

**Cost.** None with the default parameters. With a long timeout, a leader that certifies no state stays up to 36 s longer.
