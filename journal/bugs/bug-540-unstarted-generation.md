# Bug 540: a bundle of a writer generation that never starts waited for ever

**Fixed.** `submitBundle` on streams 256 to 510 takes the writer id as a generation. With any other number, every replica refused the
bundle, and the client resent it without end.

**Fix.** The client signs such a bundle only once it has proof that the generation has started: the receipt of its record, or a fresh read
of stream 511. Otherwise the call fails.

**Rejected.** Failing on the replica's refusal. One replica's word proves nothing, and a liar could keep the signed bundle and order it when
that generation starts, after the caller had been told that it failed.

**Test.** `SubmitTest.bundleOfAGenerationThatHasNotStartedFailsUnsent`.
