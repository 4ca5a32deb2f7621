# Bug 1268: a dropped empty instruction blocked a stream for ever

Fixed. **Found by** an independent model tester, on real processes. A program closed a prepared submission unsent between two payments. A plan dropped all three, or they failed with a retired key.
The program repeated both payments, and the second one and all later submissions never ended.

**Cause.** The client repeated an empty instruction only if it was pending when a plan revoked it. No caller has a reason to repeat one.

**Fix.** The client remembers the sequences of its empty instructions, and a retry also repeats those directly before and after it.

**Not chosen.** Filling every gap before a retry would take the identifier of a dropped payment that the caller has not repeated yet.

**What remains.** It remembers the last 16,384 of each stream. If only an empty instruction is missing, `submit` throws, and says to connect again.

**Test.** `RevokedBundleTest.aRetryAlsoRepeatsTheEmptyInstructionsBesideIt` timed out in both cases before the fix. **Cost.** An ordinary retry sends its empty neighbours too. Not measured.

**On real processes.** The tester's script held unchanged in both modes, in one run each.
