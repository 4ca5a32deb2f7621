# Bug 1500: one wrong line in a participants file paid the wrong bank

Fixed. **Found by** an independent model tester, on real processes. With member 4's BIC mapped to `2:0` in the payer's file, a pacs.008 got `ACSC`, and member 2 had the money and the customer's details.

**Cause.** Each gateway had its own mapping, which nobody else checked. **Fix.** The file is deleted. The [directory](../agent-directory.md) is in the log, and replicas check each payment against it.

**Cost.** Agents are registered by a governance record before the upgrade. **Tests.** `AgentRulesTest`, `AgentDirectoryTest`, `IsoCurrencyTest`.
