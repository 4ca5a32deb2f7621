# Bug 1010: a ledger payment that an upgrade overtakes runs under the jar

**Fixed** from protocol version 5. **Found by** an independent model tester, on real processes. `submit` connected under the ledger and was paused while a jar was activated. The jar queued a payment above the balance, which the ledger would have rejected for good.

**Cause.** Only gateways' streams were checked against the application.

**Fix.** A bundle for a jar signs 8 bytes of the jar's hash, and one without them is for the ledger. So the ledger's bundles, tokens and receipts keep their bytes, and the activation revokes nothing.
Execution gives `wrong_application` to a bundle of another application. The retry token has the same 8 bytes. A client is bound to the application that ran when it connected.

| Option | Verdict |
|---|---|
| Wrap each payload, as gateways do | Readers and receipts would show other bytes than were submitted, and the token would need the jar anyway |
| A counter of upgrades in the prefix's spare bits | A recovery plan can give the same number to another jar, which is the mistake of bug 1023 |
| Bits of the writer id | A random id of an older client could name an application, and gateways' ids are generations |
| A running client follows each upgrade | Whether an instruction is rejected would depend on when the client learns of it, and its program's next one would run under rules that the program has never seen |
| A retroactive jar rejects the instructions of the jar that it replaces | It would reject every saved instruction, and executing those is its purpose |

**Not covered.** Nothing tells a corrected jar from an unrelated one, so a retroactive jar executes the saved instructions of any jar that it replaces; the members sign that.
A program that starts after an upgrade is bound to the new application. A gateway's `application` request without `jar_sha256` runs under any jar ([bug 1211](bug-1211-gateway-signs-for-old-jar.md)). [Bug 1186](bug-1186-upgrade-rejects-unchanged-jar.md) changed what a bundle without an application means.

**Tests.** `GatewayInstructionTest.aJarDoesNotExecuteAnSdkPaymentThatItsUpgradeHasOvertaken` was expected to fail, and passes unchanged. `BundleApplicationTest` covers retries, two jars and the activation, and `ApplicationReplayTest` retroactive upgrades.

On real processes, the tester's script holds unchanged. Across a retroactive upgrade, the retry of a settled payment kept its outcome, an unsent ledger token was rejected, and both verifiers accepted a jar's receipt.

**Cost.** 8 bytes in each bundle for a jar. After any change of the jar, SDK programs must connect again. Speed was not measured.
