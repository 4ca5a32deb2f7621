# Bug 751: a pacs.008 with the key of an instruction never got its report

Payments and instructions share their keys, but `RetryResolver` took any record other than a payment for a stale key table, and answered 503. The file's other transactions settled, and every retry got the same 503.
Such a transaction now gets `AM05`.

Test: `GatewayInstructionTest.aTransactionWithTheKeyOfAnInstructionIsRejectedAsADuplicate`.
