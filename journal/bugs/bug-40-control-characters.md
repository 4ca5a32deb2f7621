# Bug 40: a proposer hid a change from its signers

**Found by** an independent model tester. A member put U+009B into its name in a proposal file. The terminal erased the lines that gave its client key to another bank, three members signed, and it spent that bank's money. A lying replica's error text also reached the terminal raw.

**Cause.** Only `MemberDescriptor` checked names and hosts, and a proposal holds bare members. JSON quoting escapes neither C1 nor bidirectional controls. Error messages and stack traces were not escaped at all.

**Fix.** `propose`, `show` and `sign` refuse a name, region, host or `leader_region` that a descriptor could not have, so such a record gets no correct signature. `GovernanceProposal.verify` is unchanged, since old boundaries must still verify. `PrintableText` escapes control and format characters where text leaves a process: results, progress, tables, errors, both log formats and the SDK's failures. That also covers names that a log already holds. A later line of an error starts with `|`, so it cannot pass for a result.

**Test.** `ProposalSummaryTest`, `CommandOutputTest.theErrorTextOfAReplicaIsOneLineWithoutControlCharacters` and `LoggingTest.noControlCharacterOfAMessageOrAnExceptionIsWritten` failed before the fix. The first version of `ProposalSummaryTest` passed without it, because its members had invalid proofs of possession; it now names the expected message.

**Cost.** Stack traces in the text log have a prefix on each line.
