# Bug 1080: statements failed once the last setting was removed

**Found by** an independent model tester. `statement` timed out with `INVALID_ARGUMENT`, and the gateway answered 503.

**Cause.** The client asked for opened accounts if the ledger had ever had a setting, and the replica allowed that only if it had one now.

**Fix.** From protocol version 4 on, a replica proves any range of accounts. The SDK and `submit` share one rule, `ApplicationHistory.mayHaveAddedRows`, which also counts accounts that a jar has left.

**Test.** `StateReadsTest.accountsAreReadableAfterTheLastSettingIsRemoved`, which was run only with the fix. The tester's script held.

**Cost.** One more read in a statement of a ledger that has followed a jar. A replica of 0.4.0 refuses that read unless the ledger has a setting. Not measured.
