# Bug 62: leaders could slow the log down gradually, and state an overload for ever

**Found by** an independent model tester, by reading. It was a regression of `d340c54f`, which also deleted `ThroughputWatchTest`. **Fixed in part.**

**How it showed.** No liar had tried it. The new `throttle_lane` and `claim_overload` serve demands at once and watched bundles first, and let their rate decay to 300 kB/s.
With one simulated lane of 4 or 7 members and a load of 1 or 3 MB/s, they kept the lead for all 90 s in six runs of six, and the log ended at about 0.27 MB/s.

**Cause.** A leader's least rate was half of a peak that decays in 14 s, so the leader itself could lower it. Nothing checked the overload notice.

**Fix.** A second rate does not decay: a quarter of the epoch's peak. `LastingBacklog` replaces a leader that keeps a backlog for 29 s below it.
The evidence is the leader's own notice, or late watched bundles. Entry replicas send a lasting backlog through the validators whether or not the log looks congested, which a leader can feign.
At 2 or 3 MB/s the liar now lost the lead 56 to 57 s after it began, in four runs with 4 or 7 members, and after 76 s with 16. Everything was saved.
At 1 MB/s its 300 kB/s stay above that quarter, and it kept the lead.

A liar in the leader region gets the lead back by a transfer, after a delay that doubles each time. With 7 members the lead changed three or four more times within 130 s.

**A failed attempt** also had the absolute floor of release 0.3.0, 2.5 MB/s. It replaced every one of these liars in 22 to 39 s, and a leader that was slow from the start too.
But it deposed correct leaders on overloaded links of 20 Mbit/s, and lengthened the recovery on 7 Mbit/s. Three cases of `SlowLinkTest` and one of `StreamRoutingTest` failed.
A longer time would only have outlasted those tests, so the floor was dropped.

| Rejected on paper | Why |
|---|---|
| Raise the least rate of the fast rule | A backlog of one second would depose a correct leader on a slow link: bug 63 |
| Count timely watched bundles in the leader's favour | Its coalition would supply them |
| A complaint of more than `f` members | Fair queueing leaves only the few busiest with a backlog |

**Tests.** `ThrottlingLeaderTest`, and the restored `ThroughputWatchTest`. Its queue without commits is now a watched bundle instead of a notice, and its bounds are in target delays.
Its leader at 0.5 MB/s in a lane without earlier load is an expected failure.
None of this was run on real processes.

**What stays.** Liars that lead every lane can hold the log just above the new rate, or fill it with their own bundles. If they lead from the start of an epoch, they set its peak, and the floor is
still 125 kB/s. Only a regular rotation under any lasting backlog would end that, and an overload would then depose correct leaders. In a real or a stated overload above that rate, a client still
stays with a lying entry replica that gives it one result in two timeouts. No liar tries that.

**Cost.** A cluster that really falls below that rate changes each lane's leader about every 30 s while it is overloaded, and its backlog takes one more hop after 7 s. No format changes. Speed was not measured.
