# Bugs 1011 and 1010 (reads): answers that rested on a cached configuration

**Found by** an independent model tester. A polling client kept saying that a funded account did not exist, or that a jar ran after the ledger had returned. And `findReservation` answered from the ledger's leftover rows under a jar.

**Cause.** The client refused from the configuration that it knew, before any call, so nothing refreshed that. `findReservation` had no check of the application.

**Fix.** `LogReader.runIfAllowed` proves freshness before each such refusal: of a member, an account, the application or the protocol version. Reservations take the path of accounts, where the height of the answer's state decides.

**Test.** `StateReadsTest.aPollingClientFollowsEachChangeOfTheApplication`, which was run only with the fix. The tester's scripts held in all modes.

**Cost.** A refusal takes one commit. Not measured.
