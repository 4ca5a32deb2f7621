# Bug 500: a lying learner could block a governance record

**How it ended.** Each class of report has its own timer (`InclusionMonitorTest`), which fixes the first case. The second is the fault model: five voters
tolerate one liar, so the four correct ones can sign. A learner that misstates its progress is such a liar once it votes, whichever time it signs.

An independent model tester found both cases on four real replicas and a learner. Nothing is lost, and payments go on.

1. `InclusionMonitor.pollReports` has one timer, and restarts it whenever the number of reports changes. A learner that
   alternates watched and unwatched promotions keeps restarting it, so a lying leader of tier 2 that omits a record is
   never replaced. The record was not ordered in 45 s, against 4.7 s with a silent learner. An untested fix is one timer
   for each source of reports.
2. A learner's promotion raises the quorum, so a removal of that learner which three of four have signed then needs a
   fourth signature.

Two further leads come from reading: catching up is self-attested, and `Promotion.findFault` accepts a future `logTimeMs`.
