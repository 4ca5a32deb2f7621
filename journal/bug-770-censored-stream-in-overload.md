# Bug 770: an entry replica could censor one stream for as long as the log was overloaded

**Found by** an independent model tester, by reading. Fixed before any release had it.

**Cause.** While candidates reported an overload, the client hedged only after two timeouts without any result. A lying entry replica could therefore withhold one bundle
and serve the client's other streams. The censored bundle was still waiting at the end of a 60 s test.

**Fix.** The client also hedges, within the usual budget, once it has the result of a bundle that it sent two timeouts after the oldest one became the oldest.
A backlog alone does not meet that condition, since each stream's first bundle is sent first.

**Test.** `SubmitFailoverTest.replicaCannotCensorOneStreamByServingAnother` failed without the fix.

**Limit.** In an overload, a liar that saves the oldest bundle every two timeouts still [keeps its client](client-credits.md#telling-a-liar-from-an-overload).
