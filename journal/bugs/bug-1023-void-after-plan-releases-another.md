# Bug 1023: after a plan, a repeated void releases another reservation

**Fixed** from protocol version 5. **Found by** an independent model tester, on real processes. A plan gave up two reservations, a void and a post. Repeated after one other payment, the void released the wrong reservation, and the post stayed unpaid.

**Cause.** A reservation's id is its log index, which a plan reuses, and a void named nothing else.

**Fix.** A reservation stores the term of its bundle, and a post or void must name it. Term and index together never recur. The term follows the fields behind a tag, where version 4 sees an attachment, and is omitted in term 0.
So programs need no change until a plan ([bug 1210](bug-1210-post-without-term-after-upgrade.md) covers plans before the upgrade), and one encoding works under both versions. A reservation of version 4 has no term and accepts any.

| Option | Verdict |
|---|---|
| The term in the id's high bits | A term is a Unix time of 32 bits, which leaves too few for the index |
| A void repeats the legs and the expiry | Two trades can have equal terms |
| Accept any term from the reservation's on, as cursors do | A second plan can keep an index of term 0 that the first had reused |
| A name that the sender chooses | Only this lets a post that is repeated unchanged find the repeated reservation. It needs a second table, and breaks every existing program at the activation. Not built |

**What remains.** A post that is repeated unchanged, after its reservation was dropped and repeated, is rejected with `unknown_reservation` and uses up its idempotency key. The caller must post the id and term of the new answer.

**Tests.** `ReservationTermTest` replaces the expected failure in `SettlementApplicationTest`, whose test kit has no terms. It has the same history.
The tester's script expected the unchanged post to settle. The adapted one checks that the unchanged void and post are rejected and move nothing, then sends them with the new ids, and expects the original balances. It holds.

**Cost.** 8 bytes for each pending reservation. A gateway that has not seen a reservation's block waits for one more commit before it answers. Speed was not measured.
