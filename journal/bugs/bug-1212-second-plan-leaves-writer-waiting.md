# Bug 1212: an SDK writer waited for ever after a second plan

**Fixed. Found by** an independent model tester of the fix of bug 1136, on real processes. A plan dropped a payment, the program repeated it, and a second plan dropped it again. New submissions neither threw nor completed.

**Cause.** A retry set the stream's end index to 0, which no plan can drop, and the retry's receipt did not replace it.

**Fix.** `StreamEnd` keeps the index, and records the term of the retry. The retry lifts the refusal only in that term, and its receipt sets the new index.

**Test.** `RevokedBundleTest.aSubmissionNamesASecondPlanThatHasDroppedTheRepeatedInstruction` timed out before the fix, with the repetition saved and with it pending. On real processes, the tester's script holds unchanged.

**Cost.** Not measured.
