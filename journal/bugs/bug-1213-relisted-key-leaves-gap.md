# Bug 1213: a key that was listed again left an SDK stream blocked

**Fixed. Found by** an independent model tester of the fix of bug 1137, on real processes. Governance retired a running program's key and listed it again. The next payment failed with "no longer a client key", and later ones waited for ever.

**Cause.** The failed submissions left a gap in the stream, above which the client went on assigning identifiers. It also judged its key by the boundaries that it already had.

**Fix.** As after a plan (bug 1136), new submissions throw with the last failed identifier until the program repeats it, or the log is seen to hold it. A probe fetches the replica's boundaries before it fails submissions.
Empty instructions in the gap would take the identifiers of payments that the program was told to repeat.

**What remains.** If that replica is behind or unreachable, a repetition can fail once more with the same message. Repeating it again is safe.

**Test.** `RevokedBundleTest.aSubmissionNamesTheGapThatARetiredKeyHasLeftUntilItIsRepeated`; before the fix its submission did not throw.
The tester's script expected a new payment to be saved before the failed one was repeated. The adapted one expects a refusal that names the failed identifier, repeats that payment once, and expects it and the next one to be saved. It holds on real processes.

**Cost.** Not measured.
