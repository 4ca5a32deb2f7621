# Bug 1046: one member's rejected instructions stall everybody's execution

Fixed for a sustained flood, and open for bursts of costly instructions and for a lying leader or validator. An independent model tester found it. One member sent 300,000 voids a second of a reservation with 64 legs to which it was no party. Another member waited 15 to 24 s at the median for outcomes, and up to 14 s for receipts.

**Cause.** Lanes charge a member for bytes and bundles, and nothing charges execution. That void has 18 bytes, decoded all legs before it was rejected, and can be repeated for ever. A short post did the same, and a malformed instruction threw an exception.

**First fix.** The ledger checks a reservation's parties and leg count in its encoded row, and validates an instruction before it decodes it. No outcome changes, so this applies under version 4 too.

A flood of very short instructions, or of a jar's costly ones, could still exceed the one executing thread. These designs were judged on paper:

| Design | Obstacle |
|---|---|
| The entry replica throttles a member by its measured execution time | It stops a runaway program, but a lying bank owns its entry replica |
| Lane leaders do that, and validators excuse them | A member can alternate cheap and costly instructions, and a burst is bounded only by its credit. A lying leader ignores it |
| The order window counts a batch until it is executed | It ties every lane's rate to the slowest replica of the quorum, also after a restart. The window that cheap bytes have opened still admits a costly burst |
| Execution rejects a member's instructions beyond a budget | Only state accesses can be counted alike on all replicas, and valid payments would be rejected for good |
| Charge each instruction a minimum size | The windows follow the delivered rate, so they would grow with the charge. It says nothing about a jar's cost |

**Second fix.** The second design, with answers to its obstacles; [the execution budget](../../docs/internals/lanes.md#the-execution-budget) has the rules. Every replica times each run. A leader takes a member's bundles only while
less than 0.9 s of its work waits, so a member may use the whole thread if nobody else needs it. At first, validators withheld their votes from a leader that ignored this, and an actual delay earned a penalty.
Both were deleted, as was the assumed time of a quiet member: see bugs [1320](bug-1320-penalties-lock-out-honest-members.md) and [1321](bug-1321-measured-times-depose-leader.md). The table and the costs below predate that.
No outcome and no block's validity changes, so it applies under version 4 too. The simulator reports no times, so its seeds do not cover it.

Member 3 floods for 20 s, and member 0 sends ten instructions a second. All processes shared 4 cores of a busy machine; one run each, and the first row's "before" is the build with the first fix.

| Flood | Member 0's longest receipt | Its median outcome | Its longest outcome |
|---|---|---|---|
| 5,000/s of 0.5 ms, 4 members, before | 28.6 s | 55.6 s | 65.4 s |
| The same, after | 1.0 s | 3.6 s | 5.4 s |
| The same, 8 members in 2 lanes | 0.7 s | 1.0 s | 4.2 s |
| 300,000 voids a second for 15 s (the original script) | 0.9 s | 1.6 s | 2.3 s |
| 100,000/s that cost a jar nothing, of which 98% were saved in time | 1.1 s | 1.0 s | 3.2 s |

**Wrong guesses.** CPU time alone undercharged on shared cores: with 8 members the median outcome took 11.1 s. A run now counts its elapsed time, up to eight times its CPU time.
The first script for a jar held without any fix, because its tokens named no application and the jar was never called.

**Still open.** A time is known only once it has been used. A leader cannot split a bundle, and an estimate from cheap instructions admits many costly ones. One bundle of 4,096 instructions of 1 ms delayed
member 0's outcomes by up to 10.9 s and its receipts by up to 4.3 s (measured with CPU time). A member can repeat such a burst at will, and a lying leader or validator can ignore the budget. Closing this needs a deterministic count of a jar's work, and execution that defers
instructions past their block. A jar's `endBlock` and the hashing of rows are charged to nobody.

**Tests.** `RejectionCostTest` and `LedgerEncodingTest.truncatedInstructionCreatesNoStackTrace` failed before the fix: 2,000 voids allocated 37 MB, against 2.8 MB for an unknown reservation. A first test of the
truncated instruction ran through the test kit, whose shallow stack made it pass without the fix. `LedgerEncodingTest` also compares the validation with the former parser, for every changed byte. 
`ExecutionBudgetTest` covers the second fix. It has expected failures for a burst, a lying leader and a lying validator. Neither liar was observed on real processes.

Model reviewers found that the fixes had weakened two tests. `RejectionCostTest`'s expected failure for a one-byte instruction had been deleted, although a member without measured times is still charged only for bytes. It is back, with the same body.
The three assertions on demanded and watched bundles that [bug 1321](bug-1321-measured-times-depose-leader.md) inverted are back as expected failures. They contradict that bug's test for as long as the budget rests on each replica's own measurements.
Two further ones, for a flood through one validator, do not: a limit for each validator could pass them.

**Cost.** A valid instruction's fields are read twice, and each run reads two clocks twice; not measured. 120,000/s was not run, and a test only models it.
An honest 15,000/s on 8 members and those 4 cores was all saved, with a p99 of 4.9 and 6.1 s, against 8.0 and 10.7 s on an earlier commit. The machine's other load varied too much to read a gain or a cost from that.
