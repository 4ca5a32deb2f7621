# Bug 1010: a ledger payment that an upgrade overtakes runs under the jar

Open. **Found by** an independent model tester, on real processes. `submit` connected under the ledger and was paused while a jar was activated. The jar queued a payment above the balance, which the ledger would have rejected for good.

**Cause.** Only gateways' streams are checked against the application. Each bundle must sign the application that it is meant for, which belongs to protocol version 5. That has not been attempted yet.

**Test.** `GatewayInstructionTest.aJarDoesNotExecuteAnSdkPaymentThatItsUpgradeHasOvertaken`, which is expected to fail.
