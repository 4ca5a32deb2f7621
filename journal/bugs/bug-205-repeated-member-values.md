# Bug 205: a record could give a member another's name, address or client key

**Found by** two independent model testers. Malformed Ed25519 keys and an empty certificate were ordered too. The log went on, and a later record undid each.

**Cause.** Only `genesis` compared names and addresses. Nothing compared client keys, or parsed those keys and certificates.

**Fix.** `MemberChecks` runs in `genesis`, and before a proposal is written, shown or signed. So no correct member signs such a record. Replicas do not check it, which keeps old logs valid, and a value that members already share blocks no other change.

**Regression.** The first version also compared removed members, so a tester could not add one again.

**Test.** Three tests in `ProposalSummaryTest`, each of which failed before its fix.

**Cost.** Two members can no longer choose to share a client key.
