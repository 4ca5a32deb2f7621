# Bug 471: `recovery submit` reported a resumed log without a proof

**Fixed.**

**Found by** an independent model tester, by reading.

**Cause.** The command succeeded once a quorum reported a trusted disk. Nothing proves those reports, and those of ignored members counted too. With `q - 1` intact members, one liar, or one intact member that
only the command could reach, made it print "the log has resumed" at once.

**Fix.** It then also needs a proof of freshness, like `status`.

**Test.** `RecoverySubmitTest.failsIfTheLogCommitsNoNonce`, which failed before.

**Cost.** One more commit.
