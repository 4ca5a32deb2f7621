# Bug 853: the two verifiers disagreed about a transfer to an invalid account id

Raw bytes can name the payee `1:-1`. The ledger rejected them with an event, the Node verifier listed a line, and the Java SDK, to which they are no transfer, dropped the event. No money moved.
The ledger now emits no event for them, and both parsers refuse the same ids and amounts.

Tests: `LedgerEventsTest.aTransferWithAnInvalidAccountIdHasNoEvent`, and `feed.test.ts`.
