# Bug 104: retries during an outage exhausted a gateway's heap

**Found by** an independent model tester, who repeated 150 batches during an outage, as the manual says. After about 4 minutes the gateway stopped answering.

**Cause.** Each retry or look-up added callbacks to the pending payment's future. They outlived the request and its charge, until the payment was saved.

**Fix.** They wait in `KeyWaiters`, from which the writer removes abandoned ones every 2 s. A request that ends cancels its call, also across the peer connection.
Charging them to the pending payments was rejected: retries would then fill the writer and keep out new payments.

**Test.** `PaymentWriterTest.releasesACancelledRetryOfAPendingPayment`. **Cost.** None measured.
