# Bug 1330: a damaged source exited at once if the plan carried its demotion

**Fixed;** no release has it. **Found by** an independent model tester of the fix of [bug 1237](bug-1237-carried-change-strands-history.md), on real processes.

**Symptom.** The only backup had a lost block and damage near its end, and the plan carried a switch to that member's standby. The source exited at the plan's boundary, and advised an empty directory.
In three runs the voters then lacked 124, 53 and 139 blocks, of which one was damaged.

**Cause.** Only a voter delayed its exit, since voters had backfilled only from voters. The fix of bug 1237 made standbys sources too, and left that rule.

**Fix.** A standby delays its exit until its own voter needs nothing more from it. The other voters never ask it, so their notices do not count. Voters now accept that query from a replica without a vote.

**Test.** `DamagedSourceTest.aPlanKeepsThemIfItCarriesTheDemotionOfTheSource` fails without the fix. In one run of the tester's script, the source exited 28 s after the boundary, and only the damaged block was missing.

**Cost.** A standby with discarded blocks stays halted while its voter is down. When it exits, its voter may be the only other holder until the others have copied from that.
