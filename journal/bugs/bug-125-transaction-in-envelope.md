# Bug 125: a message with another transaction in its envelope got `agrees`

**Found by** an independent model tester, by reading, and confirmed by the test below. A payee that searches the attachment by element name would read the envelope's amount.

**Cause.** The check skipped everything outside `Document`.

**Fix.** A group header, transaction or amount there makes the result `disagrees`. Supplementary data may still hold any element, so a payee must read a message by its paths.

**Test.** `IsoMessageCheckTest.rejectsAMessageWhoseEnvelopeHoldsAnotherTransaction`. **Cost.** None.
