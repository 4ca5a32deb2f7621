# Bug 1210: after an earlier plan, version 5 rejected every post and void without a term

Fixed; no release had it. **Found by** an independent model tester of the fix of bug 1023, on real processes. A ledger of 0.4.0 had had a recovery plan and was then upgraded.
A caller that followed the released docs got `unknown_reservation`, which used up its key and left the money held.

**Cause.** An absent term meant term 0, and such a cluster makes no more reservations in term 0.

**Fix.** It means the term of the boundary that activates version 5, which `Configuration.unnamedTerm` keeps. That is still exactly one term, so after the next plan it names no reused id.

| Option | Verdict |
|---|---|
| The term of the first reservation under version 5, in the ledger's state | A plan that drops that reservation would move the default to its own term, which is bug 1023 |
| Store no term in reservations of the activation's term | They would accept a post of any later term |
| The plan's term, if a plan carries the activation | That term reuses ids that the discarded log gave out under version 5. The default stays 0 there |

**What remains.** A post or void that a plan from before the activation has dropped, and that is repeated without a term afterwards, can act on another reservation, as under version 4.
So can one whose plan has discarded the activation without carrying it. Nothing in its bytes tells it from a new one.
A review found no further fix: its bundle is signed again in the new term, and the plan has dropped its idempotency key too. The only rule that rejects it rejects every post without a term, which is this bug. A caller that names the term is safe.

**Tests.** `ReservationTermTest.theTermOfTheActivationNeedsNoNameAndALaterTermDoes` failed before the fix. Another case covers the carried activation. On real processes, the tester's script holds unchanged.

**Cost.** Not measured.
