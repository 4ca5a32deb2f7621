# Bug 750: a settled pacs.008 whose key was lost was reported as rejected

A gateway orders a rejection before it looks the key up, and the rejection forbids only later payments. With the key in a pruned gap, a retry through a gateway with an incomplete participants file
ordered one and answered 410. The next retry found that rejection before the writer checked the gap, and got `RJCT` with "send the payment with a new UETR or TxId". Following that advice pays twice.

The gap is now checked first. The look-up for a rejected transaction also no longer trusts the time in a version 7 `UETR`, which no writer has checked.

Test: `RetentionCommandsTest.aSettledTransactionWhoseKeyIsLostIsNeverReportedAsRejected`.
