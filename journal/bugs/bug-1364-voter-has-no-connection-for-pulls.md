# Bug 1364: voters could not reach the observer from which a plan resumed

**Fixed.** **Found by** the rerun of [bug 1360](bug-1360-site-refuses-token-after-lost-switch.md) on real processes, also without a site switch.

**Symptom.** Only an observer has the log. `submit` failed after 95 s in four runs of four. In two, the voters copied the log after about 80 s. A voter counted its block requests as dropped, and the observer received none.

**Cause.** No voter dials an observer. A request for a feed opens only the bulk connection, and a pull needs the control connection. That existed only if the observer had sent something else since the voter's start.

**Wrong guesses.** The site switch, the lease and the fetcher's backoff. The same case passes in the simulator, whose connections have no such rule.

**Fix.** A follower opens both connections with each request.

**Test.** `SwitchedSitePlanTest.aPlanResumesFromAnObserversLogWithTheSecondarySiteAsAVoter` fails without it. With it, two runs of two on real processes resumed the log.

**Cost.** One more idle connection between a follower and each voter that it has asked. Not measured.
