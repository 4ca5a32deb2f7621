# Bug 1046: one member's rejected instructions stall everybody's execution

Open; the ledger's costly rejections are fixed. An independent model tester found it. One member sent 300,000 voids a second of a reservation with 64 legs to which it was no party. Another member waited 15 to 24 s at the median for outcomes, and up to 14 s for receipts.

**Cause.** Lanes charge a member for bytes and bundles, and nothing charges execution. That void has 18 bytes, decoded all legs before it was rejected, and can be repeated for ever. A short post did the same, and a malformed instruction threw an exception.

**Partial fix.** The ledger checks a reservation's parties and leg count in its encoded row, and validates an instruction before it decodes it. No outcome changes, so this applies under version 4 too.

**Still open.** A flood of very short instructions, or of a jar's costly ones, can still exceed the one executing thread. These designs were judged on paper, and none was built:

| Design | Obstacle |
|---|---|
| The entry replica throttles a member by its measured execution time | It stops a runaway program, but a lying bank owns its entry replica |
| Lane leaders do that, and validators excuse them | A member can alternate cheap and costly instructions, and a burst is bounded only by its credit. A lying leader ignores it |
| The order window counts a batch until it is executed | It ties every lane's rate to the slowest replica of the quorum, also after a restart. The window that cheap bytes have opened still admits a costly burst |
| Execution rejects a member's instructions beyond a budget | Only state accesses can be counted alike on all replicas, and valid payments would be rejected for good |

The last design, with the sequencer dropping bundles instead, would bind liars too. It changes the validity of blocks.

**Tests.** `RejectionCostTest` and `LedgerEncodingTest.truncatedInstructionCreatesNoStackTrace` failed before the fix: 2,000 voids allocated 37 MB, against 2.8 MB for an unknown reservation. A first test of the
truncated instruction ran through the test kit, whose shallow stack made it pass without the fix. `LedgerEncodingTest` also compares the validation with the former parser, for every changed byte. The expected failure is now that of a one-byte instruction.

**Cost.** A valid instruction's fields are read twice; not measured.
