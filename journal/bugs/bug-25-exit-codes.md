# Bug 25: exit code 0 after a partial result

**Found by** independent model testers. With a full disk, `statement` wrote 71 of 400 payments and exited with 0. `read --wait-outcome` exited with 0 for a rejected payment.

**Cause.** `PrintWriter` and `System.out` swallow write errors, and nothing asked for them. `read` took every error for a closed pipe, and never looked at the outcome.

**Fix.** `ErrorReporter.executeCommand` checks standard output after every command. `read` prints the outcome, and exits with 1 unless it is `settled`. `read --json` no longer closes its document after a failed read.

**Test.** `CommandOutputTest.aFailedWriteOfTheResultIsAFailure` and `ReconciliationCommandsTest.readWithWaitOutcomeFailsForARejectedPayment` failed before the fix.

**Cost.** A closed pipe, as in `read | head`, now also gives exit code 1.
