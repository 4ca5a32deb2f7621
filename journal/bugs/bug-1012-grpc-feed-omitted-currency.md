# Bug 1012: a gRPC feed reported dollars as the default currency

**Found by** an independent model tester, on 0.4.0.

**Symptom.** `Payment.currency` was unset in `FollowPayments` and `FollowIncomingPayments`, which the schema defines as the default
currency. Only the enclosing `IncomingPayment.currency` had USD.

**Cause and fix.** `Messages.encodeIncomingPayments` predates `Payment.currency`. It now sets both fields.

**Test.** `ForgottenKeySearchTest.checkGrpcFeeds`. The tester's script `gateway_grpc_feed_omits_currency.py` holds unchanged.

**Cost.** 5 bytes for each leg.
