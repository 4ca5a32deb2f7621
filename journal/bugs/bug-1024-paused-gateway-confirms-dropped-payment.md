# Bug 1024: a paused gateway confirmed a payment that a plan had dropped

Fixed. **Found by** an independent model tester, on real processes. A standby was paused while the writer saved its caller's payment. It resumed after a recovery plan had dropped that payment, and answered 201.

**Cause.** The last check compared the term with one that the paused process had not yet updated. An earlier check of pauses had been deleted, and its test inverted.

**Fix.** `LogTermGuard`, which every answer about keys passes, first proves freshness if its evidence is a lease old by either clock. That covers the writer's own path too.
A pause after that check, or one that no clock shows, looks like a slow network.

**Cost.** One commit for a request that lasts over 30 s. **Test.** `WriterOutageTest.confirmsNoDroppedPaymentAfterAPauseThroughAPlan`, which is restored with its pause of 60 s. It takes its guard from the factory that the gateway uses.
