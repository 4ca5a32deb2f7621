# Bug 1692: a second choice ends the validity of the first account

Open. **Found by** an independent model tester, on real processes. A row remembers one replaced account, so two choices within 60 s reject a payment in flight with `agent_mismatch`, which uses up its key. No money moves.
A fix must keep several replaced accounts, or reject the second choice. **Test.** `AgentRulesTest`.
