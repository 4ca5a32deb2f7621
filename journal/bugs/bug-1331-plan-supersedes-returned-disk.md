# Bug 1331: a plan made an intact disk stale that had returned after the draft, and stalled

**Open:** the disk now stays trusted, but the plan is refused, where 0.4.0 resumed. **Found by** an independent model tester of the fix of [bug 1176](bug-1176-replaced-process-votes-under-plan.md), on real processes.

**Symptom.** A member had started without its data volume, and the plan named that process. After the signatures it restarted on its intact directory. `submit` accepted the plan, the disk became stale when the term began,
and the command failed after 75 s. The second plan then had one intact disk fewer. Nothing was lost.

**Cause.** `submit` still counted a trusted disk with another nonce toward the plan's quorum. Since the fix of bug 1176, such a disk signs nothing in the term.

**Fix.** If the term's boundary names processes, that disk does not count, unless it has reached the term already. A plan that needs it is refused before any replica has it. The disk stays trusted, and a new plan lists it as intact.

**Remaining.** The members must sign a new plan, as after any other restart of a named process that the quorum needs. Version 4 resumed with the first one. A disk that returns after `submit` has checked still becomes stale.

| Considered, not built | Why |
|---|---|
| Let the returned disk sign | That is bug 1176: it cannot tell whether the named process still runs |
| Prove by the mark that the named process has ended | An untrusted process leaves the mark alone, also while it signs under a plan. It would need a new record beside the mark |

**Test.** `RecoveryPlanTest.aPlanIsRefusedIfItsQuorumNeedsATrustedDiskThatItWouldSupersede`.
The tester's script demands that the first plan resumes the log, which it does not. A changed copy demands the refusal, and 40 s later a plan with that member intact, and a payment. It held in one run, but an independent model tester judged it weaker.
`.aPlanCountsAnIntactDiskThatReturnsAfterItsDraft` is the expected failure.

**Cost.** The second round of signatures.
