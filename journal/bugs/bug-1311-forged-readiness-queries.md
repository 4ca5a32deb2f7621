# Bug 1311: each forged readiness query cost a pairing

Fixed. **Found by** an independent model tester, by reading, and then reproduced in the simulator.

**Symptom.** A replica verified all 100 forged key rotations that one voter sent in `ReadinessQuery` messages. Only the [peer's budget](../peer-budgets.md) bounded that work.

**Cause.** `GovernanceAdmission` reported the sender, but never consulted its reports.

**Fix.** It ignores the records in the queries of a sender that has misbehaved in the last 30 s.

**Test.** `ForgedReadinessQueryTest` counted 100 verifications before the fix, and counts one. It was not run on real processes.

**Cost.** A repaired member cannot submit a key rotation for 30 s; any other member can. Not measured.

## Two related leads that did not reproduce

Both tests are in `PlanSourceTest`, and passed without a change.

| Lead | Result |
|---|---|
| A lying observer as a pending plan's source | One that is silent, or answers with nothing, does not stall the plan. One that supplies slowly was not tried |
| A forged `tipCertificate` | The follower stores it, but verifies it before any use. It has the effect of an omitted one: `recovery propose` refuses to drop the follower's last block without `--give-up-height` |

A follower's lying source can therefore still keep that last block out of a plan, if all voters have lost it too.
