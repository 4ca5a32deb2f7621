# Bug 196: a large instruction kept deposing honest leaders

**Found by** an independent model tester. **Fixed** for links of 15 Mbit/s and more, in a committee of four.

**How it showed.** Four replicas had links of 30 Mbit/s, and two members each submitted an instruction of 1 MB. Neither was saved after 60 s and 74 leader changes.

**Cause.** The leader's three copies of the batch take 0.8 s, which exceeds the base timeout. Until a whole message arrives, the leader counts as silent. A silent leader
earns no longer grace, and gets slack only in an overload, which no leader had a queue to announce. Each successor got the same bundle and the same time.

**Fix.** A batch of 128 KiB or more that arrives from a silent or replaced leader counts as an overload for eight timeouts. Each view change then adds half a timeout.

**Result.** With five such instructions from each member, the tester's script saved all within 8.6 s, after three leader changes (one run). In the simulator two take 5.9 s, or 16 s on 15 Mbit/s.

**Test.** `SlowLinkTest.instructionsWhoseBatchOutlastsTheTimeoutAreSaved`.

**Cost.** A lying leader can earn that slack for its successors, and keep it as one of them. Before, that took overload notices from half of the lanes.

**Open.** On 7 Mbit/s, where the copies take 3.4 s, neither instruction is saved within 40 s. That was not traced; `instructionsWhoseBatchOutlastsFourTimeoutsAreSaved` is the expected failure.
Larger committees were not measured.
