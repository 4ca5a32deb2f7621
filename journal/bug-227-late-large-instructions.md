# Bug 227: large instructions are late after a fault (open)

**Found by** the simulator, on commit `d1f28cfc`. Seeds 410001 and 410116 with `--governance`, and 424500, saved new instructions after 15.0, 10.4 and 10.4 s, against a limit of 10 s.

**Cause.** Not traced. All three have one committee, and instructions of 96 KiB.

**Fix.** None attempted.

**Test.** `SimulateCommandTest.largeInstructionsAreSavedInTimeAfterAFault` is an expected failure. A change of the protocol can make its seed pass without a fix.

**Cost.** None.
