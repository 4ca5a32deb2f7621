# Bug 15: "not submitted" for payments that then settled

**Found by** an independent model tester. A standby's forwarded call was reset, the writer refused the second attempt for overload, and the
standby, which was stopping, passed that 429 on.

**Cause.** The kind of the last failure was taken for the state of the whole request.

**Fix.** Only the writer's own refusal of the first attempt is a 429. The same mistake was in three more places, which now give 503: an
`IllegalArgumentException` that stops the writer, one in the steps of a pacs.008 after its submission, and a `RESOURCE_EXHAUSTED` that gRPC's transport produces.

**Tests.** `WriterRouterTest`; `FinalAnswersTest`. **Cost.** None.
