# Bug 1693: an agent that has moved can pay twice

Open. **Found by** an independent model tester, on real processes. Idempotency keys belong to a member, and are encrypted for it. If a paying agent moves and repeats a transaction through its new member, that member's gateway cannot know of the first payment, and pays again.
The former member's gateway still gives the first status. A fix needs keys that move with their agent. **Test.** `IsoRetryTest`.
