# Bug 195: a burst deposed an honest leader

**Found by** the project, while tracing [bug 56](bug-56-overload-feeds-itself.md). **Fixed.**

**How it showed.** In a healthy simulated cluster, one client submitted 4 to 9 MB at once and then nothing. Its lane replaced the leader after the burst had been served.
On slow links, four leaders fell in 2 s after a backlog had drained.

**Cause.** A leader that announces a queue must commit a minimum rate. Its notice lapsed only after eleven more batches or three target delays. A leader with nothing
left to propose was thus found too slow after one target delay. The notice outlasts a view, so its successor could fall too.

**Fix.** A leader whose queue is empty withdraws a notice that is still in force after the batching timeout, also an inherited one. A liar gains nothing, because
late streams then leave its lane at once.

**Test.** `LaneLeaderTest.burstThatIsFollowedByNoLoadDeposesNoLeader`.

**Cost.** One new peer message, `OverloadEnd`, in wire version 3.
