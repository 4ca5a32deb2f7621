# Bug 121: a gateway of 0.2.0 settled what a new one had rejected

**How it ended.** Protocol version 4 orders no bundle of an older gateway, so the code that stopped those gateways is deleted. See [bundle-revocation.md](../bundle-revocation.md).

**Found by** an independent model tester. A request waited at a paused gateway of 0.2.0, and its retry got `RJCT` from an upgraded one. The first resumed, and both transactions settled.

**Cause.** 0.2.0 accepts transactions that this version rejects, and knows no rejection records. The new writer took its messages unchecked, and
after any failed ping it could become the writer itself.

**The first fix** made the writer refuse messages from a standby of 0.2.0. That left the takeover.

**Fix.** A gateway of 0.2.0 wins a term only after it has read the last announcement, and it exits if that has an invalid host ([bug 44](bug-44-underscore-host.md)).
A gateway therefore rejects a transaction only in a term whose host follows the text "upgrade this gateway", and starts such a term if need be. Later announcements inherit the text, and
a member's very first one has it. This works under every protocol version. At first every gateway with `--participants` announced it, but then a rolling upgrade lost all its other gateways at once.

**Open.** A gateway of 0.2.0 that has won a term, and is paused or cut off before its first claim is ordered, reads no announcement before it writes. If it resumes after an upgraded one has
started and rejected a transaction, it can settle a waiting attempt before it exits. A successor cannot tell it from a killed one, so waiting for it is no option.

| Option | Why not |
|---|---|
| A new format of announcements | 0.2.0 takes it for a record of 0.1.0, fences the stream and takes over |
| A record on the payment streams that stops its recovery of keys | 0.2.0 skips every record that it cannot parse or decrypt |
| Write each rejection as an unsettled payment under its key, which 0.2.0 honours | Its table keeps the first row of a key. It would then answer `RJCT` for a corrected transaction that has settled, and every reader would see two payments under one key |
| From version 3, the ledger rejects messages in the format of 0.2.0 | Gateways are upgraded under version 2, so the rule would start after the risk has ended |
| Replicas refuse its bundles, as [after a plan](bug-170-bundle-outlives-plan.md) | Likewise: they still run 0.2.0, which accepts every bundle of a valid key |
| Keep a claim ready that breaks its fence | The upgraded gateway may be down when the other resumes |
| Reject nothing while an announcement has no claim | Claims name no process, and both versions announce alike, so a later claim accounts for nobody. Any crash during a takeover, ever, would block rejections until the client key is replaced |

From its announcement to its first payment, that gateway only orders claims and fillers and reads its streams, and no record makes it fail. So only a new client key stops it for certain.

**Tests.** `PeerListenerTest.refusesAMessageWithoutARejectionId`; `WriterElectionTest.stopsGatewaysOfThePreviousVersionOnceAnyGatewayAcceptsMessages`.
`IsoRetryTest.keepsARejectionThatAWriterOfThePreviousVersionIgnores` is expected to fail.

**Cost.** A member's first rejection after the upgrade waits for an announcement, or at a standby for a takeover. Its remaining gateways of 0.2.0 then exit, and it cannot return to 0.2.0.
