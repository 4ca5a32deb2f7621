# Bug 1023: after a plan, a repeated void releases another reservation

Open. **Found by** an independent model tester, on real processes. A plan gave up two reservations, a void and a post. Repeated after one other payment, the void released the wrong reservation, and the post stayed unpaid.

**Cause.** A reservation's id is its log index, which a plan reuses, and a void names nothing else. The fix changes the instructions, so it belongs to protocol version 5. It has not been attempted yet.

**Test.** `SettlementApplicationTest.aVoidThatIsRepeatedAfterAPlanReleasesNoOtherReservation`, which is expected to fail.
