# Bug 116: an accepted block interval made a healthy gateway unready

**Found by** an independent model tester. Under `block_interval_ms=6000`, payments were saved, but `/v1/status` was 503 in 24 of 40 polls.

**Cause.** The gateway's probe waited a fixed 5 s for a commit.

**Fix.** It waits for four block intervals and round trips, if that is longer. A standby extends its wait for an unready writer by as much.

**Test.** `LogProbeTest.acceptsACommitThatTakesOneLongBlockInterval`. **Cost.** Under such parameters an outage is reported later.
