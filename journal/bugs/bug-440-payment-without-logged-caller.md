# Bug 440: payments were saved without a record of their caller

**Fixed before 0.4.0.** An independent model tester found it on real processes. The line `payments requested` went through the log's queue, which never waits.
With standard error on a pipe that nobody read, 1,000 payments were saved, and after SIGKILL the pipe held 400 of them. `System.err` also hides write errors, so a closed pipe lost every line without a count.

| Option | Verdict |
|---|---|
| A longer queue | SIGKILL and write errors still lose it |
| A file in `--data` | It would need rotation, and would fill the key table's disk |
| Write on the request's thread | A blocked write cannot be interrupted, so requests would outlast their timeout and use up the memory bound that reads share |
| One thread writes, and each request waits for it until its deadline | Chosen |

So a blocked log now stops the payments of that gateway's callers. That costs time, and a member with several gateways routes around it, because the gateway is not ready. A lost record cannot be restored.
The thread repeats a failed write by itself: a load balancer sends no payment to a gateway that is not ready, so no request would notice the repair.

The line is not synced, since standard error may be a pipe or a socket. The effect on throughput was not measured. The test is `AccessTest.submitsNoPaymentUntilItsCallerIsLogged`.
