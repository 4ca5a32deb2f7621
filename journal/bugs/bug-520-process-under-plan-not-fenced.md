# Bug 520: a process under a recovery plan voted beside its replacement

**Fixed.** Found by an independent model tester, while tracing a false alarm of `RecoversBeforeSigning`.

**The alarm.** `tierlog simulate --governance --disk-loss` violated the invariant in seeds 64, 342, 373 and 413 of the first 500. In each, a second
boundary ended the first epoch of the plan's term before a replica's nonce had committed. That replica kept its assumed certificate, and answered a view
in the term's second epoch. The invariant allowed that only up to the first.

**Why that signature is safe.** The plan names the process, so the process is older than the plan's term. A predecessor that had stopped by then signed nothing in that term, in any epoch.
Every signature of the member in the term is therefore this process's, and is in its safety state. No step of this argument depends on the epoch. A predecessor that still runs
is the documented limit of a plan, in the first epoch as in the second.

| Option | Result |
|---|---|
| End the assumption with the term's first epoch | Rejected on paper. A plan is needed because every quorum includes a stale replica, so two quick boundaries would stop the log until another plan |
| Let the invariant accept the later epochs | Chosen, only for tier 2, rounds after the first, and exactly the term of a plan that names the process |

**The bug.** The argument leaves out a *later* process. `DiskTrust` fenced a process whose nonce had committed, and made a trusted disk stale. A process with an assumed
certificate is neither, so it ignored its replacement's nonce. If it was cut off after accepting the plan and returned after its member had moved, both processes
voted in the same view until its own nonce was proposed. The member then acted as a liar without being one. We saw those votes, and did not construct a fork.

**Fix.** Such a process is fenced by a nonce of its member from an epoch whose term is later than that of the epoch in which it accepted the plan. Fencing on any nonce would let a liar
stop it by repeating a dead predecessor's. A nonce's tag covers its epoch, so a predecessor cannot have drawn one of the new term.

**Cost.** If a plan resumes from the uncommitted boundary of an earlier plan, a predecessor may have drawn a nonce in the epoch that follows. That nonce stopped the process, until [bug 1142](bug-1142-predecessor-fences-second-plan.md).

**Wrong guess.** The first test passed without the fix. It failed only once the leaders dropped the earlier process's nonce requests.

**Tests.** `ReplacedProcessTest.aProcessThatSignsUnderAPlanIsFencedByItsReplacement` failed for all four members before the fix, in one case with votes of both processes.
`DiskLossTest.aPlanCoversTheLaterEpochsOfItsTermUntilTheNoncesCommit` violated the earlier invariant.

**Later.** A run with observers, governance and disk loss showed the same false alarm in a lane of the term's second epoch, after tier 2 had committed the process's nonce there.
The argument does not depend on the tier, so the invariant now accepts a lane's signature too, but only once tier 2 has recovered.
