# Bug 770: an entry replica could censor one stream for as long as the log was overloaded

**Found by** an independent model tester, by reading. **Fixed** before any release had it.

**Cause.** While candidates reported an overload, the client hedged only after two timeouts without any result. A lying entry replica could therefore withhold one bundle
and serve the client's other streams. That bundle was still waiting at the end of a test of 60 s.

**Fix.** The client also hedges, within the usual budget, once it has the result of a bundle that it sent two timeouts after the oldest one became the oldest.

**Why it was first reverted.** An honest backlog sometimes meets that condition too, and two cases of `FlowControlTest` failed with the change. They had not been run without it.
Run with and without, seed 3 of that test gave the same goodput, p99 and number of calls, and the two failures were [bug 530](bug-530-overload-margins.md).

**Rejected on paper.** Hedging when any one stream has had no result for two timeouts is simpler. On links of 20 Mbit/s an honest stream on the slower lane comes close to that.

**Tests.** `SubmitFailoverTest.replicaCannotCensorOneStreamByServingAnother` and `replicaCannotCensorOneStreamOfAThrottledClient`.

**Limit.** In an overload, a liar that saves the oldest bundle every two timeouts still [keeps its client](../client-credits.md#telling-a-liar-from-an-overload).
