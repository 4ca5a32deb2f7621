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

**A later attempt, which failed.** A trusted disk was exempted from `DiskTrust.isSupersededBy`, which is the rule of 0.4.0. `ReplacedProcessTest.anEarlierHostThatRestartsSignsNothingBesideTheProcessThatAPlanNames` then fails, since the earlier host signs.

**Why `submit` cannot decide it.** Take two runs with the same plan, which names process P of a member. A trusted disk D of that member answers `submit`. In the first run P has ended. In the second, D is on an earlier host, and P runs but is cut off.
D and `submit` see the same in both, so D signs in both or in neither. In the second run P may have the plan from an earlier `submit`, and otherwise takes the boundary that names it as the commit of its nonce.
So D may sign only with evidence that P never will, or under a boundary that names D. This argument covers only fixes without such evidence, and no independent tester has tried to refute it.

| A fix with such evidence | Why it was not built |
|---|---|
| On one host, P claims the mark before it signs, and the plan names the mark's id too | It changes the plan's and the boundary's signed bytes, and the rule for a trusted disk. There was no time left to test that |
| The member signs an amendment that names D | P may have voted for the first boundary already, so the amendment needs a later term, which is a second plan |

Under version 4, a returned disk that lagged stalled the plan for another reason, which is [bug 1361](bug-1361-returned-disk-gets-no-lease.md).

**Test.** `RecoveryPlanTest.aPlanIsRefusedIfItsQuorumNeedsATrustedDiskThatItWouldSupersede`.
The tester's script demands that the first plan resumes the log, which it does not. A changed copy demands the refusal, and 40 s later a plan with that member intact, and a payment. It held in one run, but an independent model tester judged it weaker.
`.aPlanCountsAnIntactDiskThatReturnsAfterItsDraft` is the expected failure.

**Cost.** The second round of signatures.
