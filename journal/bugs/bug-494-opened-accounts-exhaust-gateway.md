# Bug 494: a statement of opened accounts exhausted a gateway's heap

**Fixed** before any release could open accounts. `SettlementDayTest` checks the count, and the refusal was checked on real processes.

**Found by** an independent model tester. With `max_accounts_per_member` raised, one member opened 3 million accounts. One request for its statement exhausted
the heap of another member's gateway, which had 256 MiB.

**Cause.** The quota counted only the accounts that the configuration gives a member.

**Fix.** The reader reports the opened accounts of each answer, and the gateway extends its lease or refuses the request. Charging the setting's
value in advance would be simpler, but a high setting would then refuse every member's statement.
