# Bug 770: an entry replica can censor one stream for as long as the log is overloaded

Open. **Found by** an independent model tester, by reading.

**Cause.** While candidates report an overload, the client hedges only after two timeouts without any result. A lying entry replica can therefore withhold one bundle
and serve the client's other streams. That bundle is still waiting at the end of a test of 60 s.

**Test.** `SubmitFailoverTest.replicaCannotCensorOneStreamDuringOverload` is expected to fail.

**A fix that passed that test** is the commit "Hedge an overtaken bundle during an overload". The client also hedges, within the usual budget, once it has the result of a bundle that it sent two timeouts
after the oldest one became the oldest. A liar that saves the oldest bundle every two timeouts would still [keep its client](../client-credits.md#telling-a-liar-from-an-overload).

**Why it is reverted.** The guess that an honest backlog never meets that condition was wrong. It held for 30 probes in `SlowLinkTest`, which passed, and for 9 in `FlowControlTest`.
Two cases of the latter failed, and they were not run without the change. Compare both tests with and without it before restoring it.
