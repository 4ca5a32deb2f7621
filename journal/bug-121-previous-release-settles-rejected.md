# Bug 121: a gateway of 0.2.0 settled what a new one had rejected

**Found by** an independent model tester. A request waited at a paused gateway of 0.2.0, and its retry got `RJCT` from an upgraded one. The first resumed, and both transactions settled.

**Cause.** 0.2.0 accepts transactions that this version rejects, and knows no rejection records. The new writer took its messages unchecked.

**Fix.** The writer refuses ISO 20022 messages from a standby of 0.2.0, whose callers get 504.

**Open.** A gateway of 0.2.0 can still become the writer, after any failed ping. It holds the member's key, and its code cannot be changed, so nothing that a new gateway
writes stops it. The old gateways must be stopped before a new one gets a pacs.008.

**Tests.** `PeerListenerTest.refusesAMessageWithoutARejectionId`. `IsoRetryTest.keepsARejectionThatAWriterOfThePreviousVersionIgnores` is expected to fail.

**Cost.** During an upgrade, only upgraded gateways take pacs.008 files.
