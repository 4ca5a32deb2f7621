# Bug 653: observers could use up the voters' read budgets

Observers' requests shared the two queues of `HistoryServer` with voters. Two greedy peers exhaust a queue's budget, after which a voter's request for a batch that holds up its vote is refused.
Observers are not among the `f` faulty members, and there can be four for each member. They now have a queue and a budget of their own, in the background class of the upload. `HistoryServerTest` covers it.
An independent model tester found the bug.

Charging an observer's requests to its owner was rejected on paper: a stolen observer could then starve its own bank's replica, and 100 independent observers have no owner.
