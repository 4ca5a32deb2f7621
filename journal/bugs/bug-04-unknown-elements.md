# Bug 4: a pacs.008 with unknown elements paid the wrong bank

**Found by** an independent model tester. Of 20 transactions with a misspelled `InstdAgt`, ten got `FF01` and ten paid `CdtrAgt`'s bank. In a
large file the statuses changed between identical sends.

**Cause.** Validation relied on JAXB's event handler, which reports only ten unexpected elements, counted across all threads.

**Fix.** JAXB no longer reads a message. The JDK's schema validator checks each transaction, and the same pass collects the values that decide the payment.

| Option | Decision |
|---|---|
| Lift JAXB's limit | Not built: it would leave [bug 22](bug-22-partial-validation.md) |
| Ship ISO's schema file | Not built. Prowide's jar has none, and its lengths and patterns would reject files that settle today and are not ambiguous, such as one whose `TxId` is a UUID |
| Generate the schema from Prowide's model | Taken |

The generated schema was compared, type by type, with a public copy of ISO's. That showed that JAXB generates a string for each code, besides a
sequence for each choice; `Pacs008Schema` restores both. It still lacks lengths, patterns and three upper bounds (`AdrLine`, `RgltryRptg`, `AddtlRmtInf`),
and it requires three children of `DtAndPlcOfBirth` that were optional in that copy.

**Upgrade.** A transaction that 0.2.0 settled, and that is now invalid, keeps its `ACSC`: see [bug 19](bug-19-rejected-but-settled.md). On real processes, 24 transactions
that a 0.2.0 gateway had answered got the same statuses and indexes from a new standby beside it, and from a new gateway on its data. The feed's messages were equal.

**Test.** `IsoValidationTest.rejectsEveryTransactionWithAnUnknownElement`.

**Cost.** With the fixes of bugs 17 to 26, and the gateway's other fixes, a file of 20,000 minimal transactions took a gateway 2.1 to 2.4 s of CPU time instead of 1.1 to 1.9 s,
and 1.5 to 2.2 s in all instead of 1.9 to 2.1 s. These are four alternating runs after a warm-up, with both gateways and four replicas on three cores of a busy machine.
