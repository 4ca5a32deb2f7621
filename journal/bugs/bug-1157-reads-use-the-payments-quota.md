# Bug 1157: a caller that may only read could stop a gateway's payments

Fixed. **Found by** an independent model tester, from reading. Unfinished uploads to `/v1/payment-states` filled the 64 MiB of requests in progress, and payments and `/v1/status` then got 429.

**Fix.** The operations of the role `read` have a quota of their own.

**Cost.** Requests may hold 128 MiB instead of 64.

**Test.** `ReadQuotaTest.readsAtTheirLimitLeaveRoomForPayments`.
