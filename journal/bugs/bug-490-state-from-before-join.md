# Bug 490: a state from before a member joined answered for its accounts

**Fixed** before any release had proofs of absence. Test: `ChangedConfigurationTest.aStateFromBeforeAMemberJoinedDoesNotAnswerForItsAccounts`.

**Found by** an independent model tester, from the code, and shown with a stale fake replica. Polling correct replicas through a join did not hit it.

**Cause.** A client's floor is a log size, but joining creates accounts without an instruction. Until the next instruction, a replica could answer from an
earlier state. Under protocol version 4 that proves the accounts absent, so a balance "did not exist" and a statement had no accounts.

**Fix.** The client requires a state at or above the boundary that added the member, and a replica waits for one.

**What remains.** A reservation's release at its expiry, and the naming of the default currency, also need no instruction. A lying replica can show the state before them
until the client's floor passes another instruction. Neither changes a balance.
