# Bug 1690: a slow upload reached an agent's former member

Fixed. **Found by** an independent model tester, on real processes. A gateway read the directory only at a request's start. If an agent moved before the body arrived, version 5 paid the former member and answered `ACSC`.
Version 6 rejected the payment, but its message was in the log, encrypted for the former member.

**Fix.** Before a batch goes to the writer, a request that is over 2 s old, or has seen a new configuration, compares its agents' members with a recent directory, and answers 503 if one differs.
Accounts are not compared, since a payee could otherwise block a payer's files by choosing again and again. A payment that is already on its way to the log cannot be recalled. **Test.** `IsoReassignmentTest`.
