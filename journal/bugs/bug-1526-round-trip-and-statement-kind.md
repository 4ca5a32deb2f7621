# Bug 1526: a round trip was raised silently, and a payment in a second currency was `linked`

Fixed. **Found by** an independent model tester.

- `genesis --round-trip-ms 20` wrote 100, the least that covers a replica's scheduling delays. Refusing the true figure would only make users invent one, so the command now prints the value that it uses, and why.
- A payment names its currency as one leg of `LinkedTransfers`, and statements took their kind from that encoding. One leg is now a `transfer`, in Java and in the Node.js verifier.

**Tests.** `FoundingCommandsTest`, `AgentDirectoryTest`, `SettlementDayTest`.
