# Bug 45: ready gateways answered 504 without end

**Found by** independent model testers, in two ways.

**A writer's disk hung.** Pings and readiness depended only on the log, so nobody took over. Now each operation of the key table is timed, and
one that takes over 3 s fails both. Even an idle gateway writes its cutoff every 2 s. A standby takes over after the usual 4 s. The hung
gateway queues no more calls, fails those in progress so that they move to the successor, and is no candidate. Table operations
left the virtual threads, whose carriers a hung call would hold.

The writer does not resign by itself, because a sole gateway would then pay for a fence after every slow write.

**A standby missed two takeovers** that ended at the same process, and kept an old term number, so it could never confirm an unknown key.
The proof of [bug 5](bug-05-settled-key-unknown.md) uses no term numbers.

**Tests.** `WriterElectionTest.replacesAWriterWhoseDiskHangsAndFailsItsCalls`. In `FinalAnswersTest` every term has the same number.

**Cost.** One more change of thread for each request. A disk that stalls for 7 s causes a takeover.
