# Bug 1126: with a slow HSM, `status` listed healthy replicas as unreachable

Fixed. **Found by** an independent model tester, on real processes, with signatures of 2 s and four replicas.

**Cause.** Each replica needs a token of its own, which the client signs on its event loop. The first call's timeout ran while the loop signed the other tokens.

**Fix.** A unary call with a new token starts after the tasks that are already queued. All tokens are thus signed first. That covers the commands of a recovery plan too.

**Test.** `SlowSignerTest`, which failed before the fix.

**Cost.** One more turn of the event loop for each new token; not measured. `status` still takes one signature's time for each replica.
