# Bug 1362: voters crashed under a plan that gave up an earlier plan's term

**Fixed.** **Found by** trying the case of [bug 1353](bug-1353-plan-resumes-from-halted-standby.md) with a halted voter, in the simulator.

**Symptom.** A plan has halted a voter, and the others are restored from the same backups again. They learn the first plan's boundary from that voter, so the second plan needs `--give-up-height`. Its submission stops them with an `IndexOutOfBoundsException`.

**Cause.** The plan removes that boundary from the epoch chain, which lowers the latest term. `TermExchange` cached the last resumed epoch as if terms only grew.
`DeferredExit` assumed the same, so the halted voter would never have supplied the plan's block, or voted.

**Fix.** `TermExchange` rebuilds its index whenever the term changes. A halted replica resumes if the latest term falls below the one that has halted it, and checks its log again. A restart would have done the same.

**Test.** `HaltedVoterTest`, with the halted voter running and stopped. On real processes, three of four voters exited with code 1 without the fix. With it, the plan restored the halted voter's payment. One run each.

**Cost.** One pass over the epochs for each change of the term.
